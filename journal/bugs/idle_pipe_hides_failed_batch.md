# Import reported a failed batch only when its pipe delivered input or closed

Found by an independent, model-run reading of the importer.

**Cause.** The loader checked for a failure only after each record, and was blocked in the read of the next.

**Fix.** The periodic flusher closes the input after a failure, and the loader reports that failure alone.

**Test.** `TestFailedBatchEndsTheLoadWhileTheSourceBlocks`.
