# The cut of an abandoned backup keeps replicas `disk-full` (open)

**Found by** an independent, model-run test of backup.

**Symptom.** After `backup --prepare --hold 130s` and overwrites on nearly full disks, a group refused puts until the hold ended.
[The backup journal](backup.md#an-abandoned-cut-on-a-nearly-full-disk) has the figures.

**Cause.** A cut pins the files of the rows that have changed since. Its release is required only when a write waits for space.
A replica refuses puts well before that, so no write waits.

**Why it is open.** A replica cannot tell an abandoned cut from one whose backup will resume, and `--hold` promises the cut on a `disk-full` replica too.
No fix was tried.

**Test.** `storage.TestAbandonedCutDoesNotKeepTheDiskFull` is expected to fail. It overwrites 13 MiB of rows after a cut, on a disk of 32 MiB, and also requires
that closing the cut frees the space. It covers one store, without the lease or the refusal of puts. The bug showed in 80 of 80 runs of at most 2.7 s: 20 each on 2 and
on 32 cores, with and without cgo. With the cut closed before the overwrites, it showed in none of 3.

A test with a real process was not kept. It took 15 s, and without any cut a burst of puts on its disk of 96 MiB had one wait for 3.8 s, so a short refusal proves nothing.
