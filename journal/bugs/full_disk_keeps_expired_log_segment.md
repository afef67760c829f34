# A full disk kept deleted values in the vote log

**Found by** an independent, model-run test of erasure, in 2 of 2 runs. While another program took all free space, a deleted value stayed in a free log segment beyond `erasure_bound_s`.

**Cause.** An expired spare segment was deleted only after its replacement existed, and that write waited for space.

**Fix.** An expired free segment is overwritten with zeros instead of being replaced. It keeps its name, salt and size, so no order of writes matters for a crash: its chunks are already declared deleted.
Deleting it first would have given its blocks to the other program, and left the log without a spare.

**Cost.** The time of the erasure is not durable, so each start erases the segments that were created over a quarter of the bound ago.

**Test.** `storage.TestVoteLogErasesDeletedChunksOnAFullDisk`. It replaces an expected failure that required the deletion of the file, and searches all durable bytes for the value instead.
