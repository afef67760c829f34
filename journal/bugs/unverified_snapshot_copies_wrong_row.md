# A snapshot without a second source copies a wrong row (open)

**Found by** the design of [snapshot verification](../snapshot-verification.md), and a model-run test of [nearly full sources](snapshot_without_records_keeps_sources_full.md).

**Symptom.** If no second peer holds the same cut, the rebuild takes one peer's rows, and `ForestampSnapshotUnverified` fires. That happens while a peer is down or nearly full, another group is down,
or the group has no quorum. It does harm only if that peer already has a wrong row. A later rebuild takes the two as confirming each other. Slot records and deferred attempts are never verified.

**Why it stays.** With one copy there is nothing to compare, so the only fix is to wait. That stops a group for good whose quorum needs the rebuilding replica, because no peer can cut without a quorum.
The comparison of replicas already gives an unverified copy no vote against a third replica.

**Partial fix: an early comparison.** The background pass verifies such a copy, but took 3 days per TB. While all replicas answer and agree, and one has an unverified copy, it now runs at `snapshot_rate_mib_per_s`,
at most 256 MiB/s. By calculation that is 4.6 hours per TB with the defaults. The leader of a round decides that from the last answers, so no message or file changed.
On real processes with 150 MB and a `scrub_rate_mib_per_s` of 1, a copy was verified 39 s after the second peer's return, against 179 s before (one run each, on a loaded host).

Each replica of the group then reads 16 times as much, under the pacing that yields to a congested disk. The effect on latency was not measured. A wrong row is still served until the pass reaches it, and with three regions it is then only reported.

Two other partial fixes were considered and not built:

- A nearly full source could keep its cut for hashes until that pins a set amount of garbage. Under load it reaches any such amount, so this would verify only rebuilds of idle groups.
- A source could state that it is an unverified copy. With three regions no other witness exists, so that would only repeat the alert.

**Tests.** `scrub.TestPassHasTheRateOfSnapshotsOnlyWhileItVerifiesACopy`, and `storage.TestWrongRowOfTheOnlySourceIsNotCopied`, which is expected to fail.
