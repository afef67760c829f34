# Records over 256 KiB were not compressed

**Found by** an independent, model-run test of the change that stopped copying large records. No release has it. 740 overwrites of a sparse value took 94 MiB
of records instead of under 1 MiB, so a returning replica needed a snapshot.

**Cause.** The header of such a record was a trial of its own. Its 9 bytes never shrink, so the compressor skipped the data after it.

**Fix.** Only the data is a trial. The bug had also masked [that of decoding too many records](catch_up_decompression_memory.md), whose case passed again afterwards.

**Test.** `storage.TestJoinedBlockCompressesItsTailAfterAShortHead`.
