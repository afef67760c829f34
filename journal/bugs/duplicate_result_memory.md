# Retries with large stored results exceeded the memory budget

**Found by** an independent, model-run test of memory and overload.

**Symptom.** 800 concurrent retries of writes with results of 1 MB took every replica to 1.8 to 2.6 GiB under a budget of 1 GiB.

**Cause.** A duplicate's report was taken to hold no values, although it holds the whole stored result. Stored results were also loaded in
full, 256 at a time.

**Fix.** A stored result counts against the [read allowance](cross_group_read_burst.md). The store may omit it from the first load, and
a duplicate waits for memory like any large read. The same burst peaked at 581 MiB (one run).

**Test.** `TestAllowanceCoversValuesScansAndStoredResults`, `TestDuplicatesWithLargeResultsWaitForRoomInTheBacklog`.
