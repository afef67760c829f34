# A snapshot let a replaced process outrank its replacement

An independent, model-run test found it on real processes. Both sides of a partition committed, and replicas panicked with two decisions.

**Cause.** The node that follows a snapshot inherited trust, but took the next counter and new random bits, which no majority knew.

**Fix.** It takes the previous incarnation plus one, so whatever outranked its predecessor outranks it. [The rule](replaced_process_complete.md) has the argument.

**Tests.** `simulation.TestSnapshotDoesNotKeepAReplacedProcessTrusted` and `ordering.TestExhaustiveReplacement`.
