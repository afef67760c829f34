# An empty replica was `unavailable`, not `rebuilding`

An independent, model-run test of real processes found it. The state appeared just after the node joined.

**Cause.** The initial status had `Rebuilding` false.

**Fix.** It starts as true, and keeps its value when the roles stop.

**Test.** `TestReplicaIsRebuildingBeforeItsFirstStatus`.
