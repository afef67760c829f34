# `dev` left its data when its terminal closed

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After SIGHUP, 165 MiB remained in the temporary directory.

**Cause.** Only SIGINT and SIGTERM canceled the command. `bench` had the same mistake.

**Fix.** SIGHUP cancels both, unless it is ignored, as under `nohup`.

**Test.** `TestHangupDeletesTheTemporaryCluster`.
