# Consumers could take every watch from the archiver

**Found by** a model-run test of backups.

**Symptom.** With 12 consumers on three nodes, a restarted archiver stored nothing.

**Cause.** Both shared one limit.

**Fix.** Each node has one more watch that only an archiver can take.

**Cost.** 9 MiB per node. Two such watches did not fit the default budget. The bound on a page fell from 4 MiB to the 1 MiB that readers ask for, which frees 12.

**Tests.** `feed.TestArchiverRunsWhileClientsHoldAllWatches`.
