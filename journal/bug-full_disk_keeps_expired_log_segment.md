# A full disk keeps deleted values in the vote log (open)

**Found by** an independent, model-run test of erasure, in 2 of 2 runs. While another program took all free space, a deleted value stayed in a free log segment beyond `erasure_bound_s`.

**Cause.** An expired spare segment is deleted only after its replacement exists, and that write waits for space.

**Options, neither built.** Deleting it first would give its blocks to the other program, and leave the log without a spare. Overwriting it in place needs a new name and salt, in an order that survives a crash.

**Test.** `storage.TestExpiredSpareSegmentIsErasedOnAFullDisk` is expected to fail.
