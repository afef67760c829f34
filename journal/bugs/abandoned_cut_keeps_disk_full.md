# The cut of an abandoned backup kept replicas `disk-full`

**Found by** an independent, model-run test of backup.

**Symptom.** After `backup --prepare --hold 130s` and overwrites on nearly full disks, a group refused puts until the hold ended.
[The backup journal](../backup.md#an-abandoned-cut-on-a-nearly-full-disk) has the figures.

**Cause.** A cut pins the files of the rows that have changed since. Its release is required only when a write waits for space.
A replica refuses puts well before that, so no write waits.

**Fix.** A replica that is low on space releases a cut that nothing has read for 20 s, if the rows that were replaced since exceed a quarter of the headroom. It cannot tell an abandoned
cut from one whose backup will resume, but refusing a group's puts costs more than a new backup. A cut that keeps little stays, so a disk that is full of live data can be backed up.
All garbage in the pinned files would be the wrong measure: such a disk keeps 3.5% of garbage anyway, so it would lose every cut before the first read.

**Test.** `storage.TestAbandonedCutDoesNotKeepTheDiskFull` covers one store, without the lease or the refusal of puts.

A test with a real process was not kept. It took 15 s, and without any cut a burst of puts on its disk of 96 MiB had one wait for 3.8 s, so a short refusal proves nothing.
