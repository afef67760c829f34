# A bare majority stops while one of its members copies a snapshot (open)

An independent, model-run test of the core found it on real processes. With three regions, one replica down and another copying a snapshot, writes
failed without effect after 44 MiB, until the copy ended.

**Cause.** A replica votes YES only for a batch that it holds, and holds it in memory until execution has queued it. Execution stands still during a copy.

**Fix.** None yet. Dropping decided batches from memory was rejected on paper: if the source then loses its disk, which the fault model allows, the
copying replica's log has the only copy of those commits. It would have to read batches back from the log, and replay the log at a start in bounded memory.

**Test.** `simulation.TestBareMajorityCommitsWhileAMemberCopiesASnapshot`, expected to fail.
