# A memory budget far above the machine's memory panicked

An independent, model-run test of the cluster file found it, with `memory_budget_mib = 16777216`.

**Cause.** The caches map their memory at the start, and a refused mapping was a panic.

**Fix.** Before it opens the store, the server maps and releases the store's whole share. A refusal is an error that names the field.

**Test.** `server.TestBudgetThatCannotBeMappedIsAnErrorThatNamesIt`.
