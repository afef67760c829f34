# A backup that saturated its own link did not finish

**Found by** an independent, model-run test of backup. Seven groups were copied, without any fault, through one link of 1 Mbit/s with a queue of 1.5 MB.
After 200 s the command had deleted 17 complete copies and still ran; 83e5266 took 76 s.

**Cause.** The exports of the other groups delayed each probe of a finished group's source beyond its timeout of 3 s, so that source counted as unreachable.
[The comparison of parts](backup_discards_complete_copy.md) ended that loop (77 s). But with all three regions behind the link, and one group that finished over a minute before
the others, no replica answered a probe for that minute, and the command exited 1 after 103 s.

**Fix.** A probe that times out counts only while no group of the command is being copied. A longer timeout was not tried, because the queueing delay has no bound.
The first set-up then took 76 s, and the second 104 s, as on 83e5266. Each figure is from one run.

**Cost.** The comparison for a source that is really down, and refuses no connection, starts only after the other groups are copied. Traffic of another program or command on the link can still start a needless one.

**Test.** `backup.TestProbesThatFailDuringAnotherExportStartNoComparison`. It does not cover the timeout of one minute.
