# A large disk that was full had no room to collect one row file

**Found by** an independent, model-run reading of the code. A unit test of the size rules confirmed it; no disk of that size was filled.

**Cause.** A row file has up to a 1,024th of the store, or 1 GiB, but puts continued until 1 GiB was free. A collection uses half of the free space, and counts small rows twice.
With three quarters of the threshold free, it dropped a file with 5% garbage from a disk of 256 GiB on with rows of 32 bytes, and from 512 GiB with rows of 4,000 bytes.
Scattered deletions then freed no row file.

**Fix.** The threshold is at least eight of the largest files: a 128th of the disk, up to 8 GiB. Disks up to 128 GiB are unaffected, and larger ones lose under 0.7% of their capacity.
Smaller files would have lowered the maximum size of a store, which has at most 65,536, and would not have helped existing files.

**Test.** `storage.TestDiskThatIsLowOnSpaceHasRoomToCopyItsLargestRowFile`, from 1 GiB to 64 TiB.
