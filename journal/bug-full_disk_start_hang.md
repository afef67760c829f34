# A start hung on a disk that another program kept full (open)

**Found by** an independent, model-run test of full disks. It showed in two runs, and not in about 185 further restarts. Both followed repeated discards of the store for erasure.
The node started once space was freed, and its checksum equalled those of its peers.

**Cause.** Unknown. A competing writer can take the blocks of `RESERVE` while they are released, but nodes without that reserve still started in the later runs.

**Test.** None, since it has not been reproduced.
