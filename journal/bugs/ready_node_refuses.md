# A ready node refused every request

An independent, model-run test of real processes found it. It had restarted behind blocked links.

**Cause.** Admission needs handshakes with a majority of some group. The node dialed only its neighbors, and readiness ignored the condition.

**Fix.** The node probes the groups in turn until it has that majority, and is not ready before.

**Test.** `TestNodeIsNotReadyUntilItsIdentityIsCurrent`. The probes have no test in the project.
