# Undecided votes might keep a nearly full vote log from accepting more (not reproduced)

**Found by** a model-run reading of the code. Three restarts on such disks recovered, but none arranged for undecided votes.

**Suspicion.** `Log.checkFlushSpace` refuses appends while under half of the headroom is free and the retained chunks exceed an eighth of it. If those are undecided on a majority, no flush can truncate them,
and the group waits until space is added.

**Why the rule stays.** A replica whose store is behind looks the same to the log, and its chunks would take the last block from the flush that frees them. Puts are refused at twice that free space,
and [deletions](single_deletions_fill_disk.md) and [lookups](refused_puts_fill_disk.md) are limited above it, so the state needs a burst at the moment that the quorum is lost, or another program's files. No fix was built.
