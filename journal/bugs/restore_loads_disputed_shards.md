# A restore loaded disputed shards with exit code 0

**Found by** a model-run review of the known limits.

**Symptom.** `restore` only printed a warning for a backup with disputed or unverified shards.

**Cause.** It was meant to leave no cluster without a usable backup, but a script reads only the exit code.

**Fix.** It refuses such a backup unless it gets `--allow-unverified`.

**Cost.** A procedure that restores such backups needs the flag.

**Test.** `backup.TestRestoreLoadsDisputedShardsOnlyOnRequest`.
