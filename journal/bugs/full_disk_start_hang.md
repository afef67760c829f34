# A start hung on a disk that another program kept full (partly open)

**Found by** an independent, model-run test of full disks, in 2 of about 187 restarts. Both followed discards of the store.
With a tmpfs of 100 MiB that a program refilled every 2 ms, the eleventh start hung, and a goroutine dump showed it in `upgradeFormat`.

**Causes.**

1. The empty store that follows a discard gets its format version from a table of one block. That write could not use `RESERVE`, so once the other program had taken the space of the old
   store, the discard waited, and so did every later start.
2. Each start took two blocks from the reserve. The files that it replaced freed as many, but another write took those before the next periodic refill. With a refill of the disk every 300 ms, the reserve fell from 255 to 58 blocks in 98 starts.

**Fix.** That table may use the reserve, which is now refilled directly after each rename and deletion. It then kept at least 254 blocks through 91 starts and 10 discards.
A start that still waits logs that after a second, and `/readyz` says `starting: the disk is full`. SIGTERM ends it with exit code 0.

**Open.** The whole reserve is released for the duration of a write that needs it, and no system call passes blocks from one file to another. The program with the interval of 2 ms thus drained
it in 22 starts. Releasing it in parts would only slow that, and was not built. Nor was a reserve of preallocated files that a rename turns into new metadata files:
Pebble's replaced manifest could return to it only by truncation, which frees its blocks for the other program. A node that did open on such a disk could not flush either.

**Tests.** `storage.TestStoreIsDiscardedRepeatedlyAndOpensWhileAnotherProgramFillsTheDisk`, `server.TestStartWithoutAReserveReportsTheFullDiskAndStops`, and
`storage.TestStorageOpensOnAFullDiskAfterTheLossOfItsReserve`, expected to fail.
