# A catch-up on compressible values took its sources beyond their memory budget

An independent, model-run test of the core found it on real processes. While one of three replicas was down, four sparse bitmaps of 1 MB were overwritten
2,400 times. When it returned, the other two grew from 437 MiB to between 2.9 and 4.1 GiB, and in 2 of 4 runs it was not ready after 70 s.

**Cause.** `readSpan` applied `maxBytes` to the compressed size of the record blocks, and decoded all of them. Its caller discarded the excess.

**Fix.** Decoding ends with the block in which the requested records reach `maxBytes`. Snapshots read their records through the same function. In two runs of the case, the
nodes then peaked at 442 and 445 MiB, and the replica was ready after 5 and 10 s.

**Cost.** A request still reads up to `maxBytes` from the file, although it may decode only a part of that.

**Elsewhere.** The [vote log](vote_log_replay_memory.md) had a related mistake. Scans, snapshot chunks, scrubbing and export count decoded bytes. Point reads, the collector
and erasure decode one row at a time. Peer frames and gzip messages are bounded by their decoded size, and a backup is read as a stream of bounded messages.
In one run with 2.4 GB of constant values, no node exceeded 510 MiB through a load, overwrites, `checksum`, `backup`, `restore` and a rebuild from a snapshot.
The `restore` command itself peaked at 1,144 MiB.

**Test.** `storage.TestMaxBytesBoundsTheDecodedSizeOfARecordRead`.
