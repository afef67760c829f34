# The process of init stayed trusted after its replacement

An independent, model-run test found it on real processes. A node that no peer had heard since `init` was replaced, and later formed a trusted
majority with a replica that lacked a commit. The commit was lost.

**Cause.** Both processes had counter 1, so random bits decided which incarnation was higher, and only a higher one ends trust.

**Fix.** The process of `init` takes incarnation 1, below that of any other process. [The rule](replaced_process_complete.md) has the argument.

**Tests.** `simulation.TestUnheardProcessOfInitIsNotTrustedAfterItsReplacement` and `ordering.TestExhaustiveReplacement`.
