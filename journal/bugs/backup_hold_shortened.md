# One host shortened the hold of all groups

**Found by** an independent, model-run test of backup and restore.

**Symptom.** After `--prepare --hold 24h`, a host with `--hold 10s` made the other hosts' backups fail.

**Cause.** Each renewal replaced the cut's lease.

**Fix.** A cut keeps the longest lease that any command has requested.

**Test.** `admin.TestRenewalKeepsTheLongestLease`.
