# A chosen digest collision crashed nodes

**Found by** an independent, model-run test of the API.

**Symptom.** A second request with a used ID and 8 computed bytes returned `committed` without an effect. If it had other operations than
the first, every node that coordinated it panicked.

**Cause.** Requests were told apart by an xxHash64, which is invertible, and the coordinator panicked when the stored result did not fit the
plan.

**Fix.** The home group compares a SHA-256. That adds 32 bytes to the home program and the result message of a write, and 33 to its stored
result; the CPU cost was not measured. The store format is now 4, that of log chunks and records 3, and the peer protocol 4. Programs keep
the xxHash64, because a result stored before the upgrade has nothing else. For one request window after an upgrade, a chosen collision with
such a result is thus still taken for a retry if it has the same shape; otherwise it gets `ID_REUSED`. That cannot be closed, since the old result holds neither the request nor a position, and refusing every match would fail the true retries. The replay of an old attempt stores
the old bytes, so that replicas stay equal.

**Test.** `TestStoredResultMatchesByTheStrongestCommonDigest`, `TestDuplicateWithTheResultOfAnotherRequestIsIDReused`, and
`TestEarlierReleaseKilledUnderLoadKeepsEveryCommitAndResult` on `format-3-crash.zip`, which 83e5266 wrote.
