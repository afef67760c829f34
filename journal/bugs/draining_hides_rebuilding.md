# `draining` and `disk-full` hid `rebuilding`

An independent, model-run test of real processes found it. An empty replica seemed not to count against the fault model.

**Cause.** Those states had precedence.

**Fix.** `rebuilding` has precedence, and the problem and `/readyz` name both.

**Test.** `TestNoStateOfARunningReplicaHidesItsRebuild`.
