# Pruning deleted the files of a running restore

**Found by** a model-run review of the known limits.

**Symptom.** A restore to an instant near the end of the retention failed, and its half-loaded cluster could not be resumed.

**Cause.** Pruning knew nothing of restores.

**Fix.** A restore writes a pin into the archive before its verification, and renews it hourly. Pruning fails while an older base is pinned, and checks that before each step. The last host deletes the pins.
A restore without write access only warns, and a deletion that is already running is not stopped. Pruning still deletes nothing while the oldest kept base is damaged, which is the safe choice.

**Cost.** An abandoned restore delays pruning by up to 24 hours.

**Test.** `archive.TestPruneKeepsTheFilesOfAnUnfinishedRestore`, `archivetest.TestNoRetryAppliesTwiceAndBadInputLoadsNothing`.
