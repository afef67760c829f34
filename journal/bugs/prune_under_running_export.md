# Pruning deleted the files of a running `export --at`

**Found by** a model-run test of the fix for [pruning under a restore](prune_under_running_restore.md), as a lead.

**Symptom.** An export of an old instant could fail with a missing file, and its repetition found the instant gone.

**Cause.** Only a restore pinned its base.

**Fix.** `export --at` and `restore --verify-only --at` pin it while they run. Without write access they print no warning, because the standard error of `export -` carries the token.

**Cost.** A killed command delays pruning for up to 24 hours.

**Test.** `archive.TestPruneWaitsForAnExport`.
