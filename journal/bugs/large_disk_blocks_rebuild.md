# A snapshot of 1 MiB did not fit into 5 GiB of a large disk

**Found by** an independent, model-run test with disks of 1 TiB, in 2 of 2 runs. An empty node stayed `rebuilding`.

**Cause.** The [higher `disk-full` threshold](large_row_file_not_collected.md) also raised every limit that derived from it, such as the space that a snapshot must leave.

**Fix.** Snapshots, compactions, the shrinker's working space and the vote log use `getHeadroomBytes`, which is at most 1 GiB. Only the rules that keep room for a collection,
or must act before `disk-full`, follow that threshold: the garbage limit, conversion, the wait of flushes, and the deletion of records with shrinking. The same test then passed.

A snapshot that barely fitted could then leave too little space to collect its largest row file, so the node stayed full. A snapshot now also leaves five of its own largest files free,
which exceeds 1 GiB from 205 GiB on, and is at most 5 GiB. A copy-on-write file system may need space even to delete; none was tested.

**Tests.** `storage.TestSnapshotMayUseAllButOneGiBOfALargeDisk`, `storage.TestSnapshotThatBarelyFitsLeavesRoomToCopyItsLargestRowFile`.
