# A restore raised the request ID limit without its notice

**Found by** an independent, model-run test of backup and restore.

**Symptom.** After a restore from one directory per host, a new ID from a correct clock was `EXPIRED`, and no command had said so.

**Cause.** Each host computed the limit from its own list of IDs, but the nodes raise it when the merged list exceeds 1,024.

**Fix.** `ExpireRequests` returns the merged limit.

**Test.** `backup.TestRestoreReportsTheRequestIDLimitOfAllHosts`.
