# Writes with large results exceed a small memory budget (open)

**Found by** a model-run [test of memory](memory.md).

**Symptom.** With a budget of 192 MiB, a burst of writes that each read 3 MB from another group took a replica to 346 MiB (one run).

**Cause.** One such write is copied into frames, a report, a stored result, a record and the store's blocks. Only some of those copies are
charged, and a single transaction is always admitted.

**Fix.** None yet. [Read allowances](bug-cross_group_read_burst.md) bound the number of such writes, which suffices at the default budget.

**Test.** `TestWritesWithLargeResultsStayWithinTheMinimumMemoryBudget`, expected to fail.
