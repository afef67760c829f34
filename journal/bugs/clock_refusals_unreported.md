# Nothing reported the clocks that stopped conditions on time

**Found by** a model-run review of the manual and the alerts.

**Symptom.** With most wall clocks 250 ms to 1 s from cluster time, nodes refused conditions on time, no alert fired, and `status` exited with 0. It did so up to a minute.

**Cause.** Both limits predate the refusal.

**Fix.** `status` has a second finding with the nodes' limit, which also covers one wrong clock that a majority needs. `ForestampClockOffsetLarge` fires after 2 minutes above 250 ms.

**Cost.** `status --wait` does not succeed until cluster time has slewed to within 250 ms. A node that refuses because [too many groups are down](crash_confirms_wrong_time.md) has no finding beyond theirs.

**Tests.** `admin.TestDiagnoseClusterReportsClusterTimeFarFromAMajority`, and the first case of `deploy/alerts_test.yml`.
