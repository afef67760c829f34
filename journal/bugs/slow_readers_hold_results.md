# Four slow readers hold all memory for results (open)

**Found by** a model-run test of [the fix for paused readers](paused_readers_fill_pool.md).

**Symptom.** Four clients read replies of 7 MiB at 250 KB/s. Another client's read of 2 MiB was `OVERLOADED` at its timeout of 5 s. Writes and results below 64 KiB have other pools.

**Cause.** A reply is one buffer, which keeps its reservation until its last byte is sent. The readers are above the slowest rate that a node allows, so they keep their connections.

**Attempt.** Closing every connection but the oldest whose reply has been queued for 500 ms while others wait, whatever its progress, closed the connections of the slow readers.
It also closed those of healthy clients at a round trip of 100 ms, and failed `TestDistantClientsThatReadKeepTheirConnectionsWhileOthersWait`. That trades a refusal without effect for unknown outcomes, so it was undone.

**Not tried.** Replies in separate buffers that are freed as they are sent, at the cost of a copy of every large result. Memory would return only at the readers' rate.

**Test.** `api.TestSlowReadersLeaveMemoryForLargeResults`, which is expected to fail.
