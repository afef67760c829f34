# A simulated replica with 16 KiB of queues misses the progress limit (open)

**Found by** seeds 8040001200 and 7540003195 in [the checks of a release](../release-checks.md). On later commits the first passes, and the second fails.

**Cause.** The replica is not stuck. Its backlog of 4 KiB holds a few attempts, and each write of its store takes about 100 ms, so it applies about 70 busy slots a second while its group decides 500.
A server's queues are about a thousand times as large.

**Why it is open.** The rate follows from the memory bound that those seeds exist to exercise, and a longer limit would only weaken the check.

**During a move.** In seed 8500470168, with such queues and a bare quorum, a move's transfers of stored results time out again and again, and no probe commits for 30 s, although both groups decide.
With the queues doubled from the probe's start it commits in 4.5 s, and with four times their size in 0.6 s, and every later check passes. Smaller transfers were no fix: with 16 and 128 keys it took 27 s, and with 64 it failed.
Which queue is short was not traced, and no script shows this case.

**Test.** Any change of the protocol moves a seed's result, so `simulation.TestReplicaWithTinyQueuesCatchesUpWithinTheProgressTimeout` is a script, and is expected to fail.
After 10 s at 300 trades/s, the replica needs 77 to 152 s in eleven seeds. With the default queues it must need under 5 s.
