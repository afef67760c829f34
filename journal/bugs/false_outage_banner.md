# The status page reported a false outage

An independent, model-run test in a browser found it. It said that commits had stopped after a pause of its node, and on a partitioned node.

**Cause.** The reporter's own pause expired its query, and unreachable replicas counted as stopped.

**Fix.** A query that outlasts its timeout is repeated. The state of a group with an unreachable majority is reported as unknown.

**Test.** `TestPauseOfTheReporterMakesNoPeerUnreachable`, `TestSummaryAgreesWithCommits`.
