# A move does not end while a partition gains keys faster than it copies (open)

**Found by** a model-run reading of the code. A test of one store reproduces the cause; no cluster has shown it.

**Cause.** The listing of rows advances at the pace of the copy, and also lists the keys that were written after the mirror's start, which need no copy. A partition that gains ascending keys faster than that has no last page.
The shards stay available, but depend on two groups until the writes slow down or the change is canceled.

**Not fixed, and no fix was built.** The listing of stored results skips the mirrored ones by their slot. The ordered index has only the address of most rows, so the same rule would read every row a second time.
A candidate reads the first row of each page, and the others only if that one is mirrored. It needs a bound on the bytes that a page reads, and the same rule in the simulator, because a wrong skip loses a row.

**Test.** `storage.TestListingEndsWhileAPartitionGainsKeys` is expected to fail.
