# A kernel without `sync_file_range` stopped the node

**Found by** a review of the code against the sources of its libraries.

**Symptom.** `ENOSYS` was a fatal disk error.

**Cause.** The call bypasses Pebble's test for it.

**Fix.** An unsupported call is ignored, since the next sync writes the pages. Other errors remain fatal.

**Cost.** None.

**Test.** `disk.TestWritebackIsOnlyAHintOnAKernelWithoutIt`.
