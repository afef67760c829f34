# Before an upgrade was finalized, a full group refused most deletions that read their keys

**Found by** an independent, model-run test of the [limit on deletions](single_deletions_fill_disk.md), which had caused it. No release has it.

**Symptom.** At version 5, with 700 MiB free, 3 of 40 deletions with a get of 400 KB committed in 45 s. Plain deletions behind them were `OVERLOADED` too.

**Cause.** The heartbeats of version 5 have no deletion rate, so every full group got 6 MiB of results per request window, whatever its disks.

**Fix.** A coordinator in the full group uses the rate of its own disk. Any other, and one whose disk has no limit, keeps the 6 MiB, but does not charge the outputs to them.

**Cost.** Until the upgrade is finalized, those other coordinators share about 185 deletions per second, and the values that their deletions read can fill a small disk, as in the previous release.

**Tests.** `health.TestVersion5TakesTheDeletionRateOfAFullGroupFromTheOwnDisk` and `coordinator.TestVersion5ChargesNoOutputsAgainstADiskOfUnknownSize`.
