# A snapshot without a second source copies a wrong row (open)

**Found by** the design of [snapshot verification](../snapshot-verification.md), and a model-run test of [nearly full sources](snapshot_without_records_keeps_sources_full.md).

**Symptom.** If no second peer holds the same cut, the rebuild takes one peer's rows, and `ForestampSnapshotUnverified` fires. That happens while a peer is down or nearly full, another group is down,
or the group has no quorum. It does harm only if that peer already has a wrong row. Slot records and deferred attempts are never verified.

**Partial fix: an early comparison.** The background pass verifies such a copy, but took 3 days per TB. While all replicas answer and agree, and one has an unverified copy, it now runs at `snapshot_rate_mib_per_s`,
at most 256 MiB/s. By calculation that is 4.6 hours per TB with the defaults. The leader of a round decides that from the last answers, so no message or file changed.
On real processes with 150 MB and a `scrub_rate_mib_per_s` of 1, a copy was verified 39 s after the second peer's return, against 179 s before (one run each, on a loaded host).

Each replica of the group then reads 16 times as much, under the pacing that yields to a congested disk. The effect on latency was not measured. A wrong row is still served until the pass reaches it, and with three regions it is then only reported.

**Partial fix: a copy confirms nothing.** A later rebuild took the copy and its source as confirming each other, and then counted as independent. It now stays unverified if any peer reports such a copy.
That query delays its start by up to 2 s, and misses a peer that has stopped meanwhile. A [backup](backup_verified_by_a_copy.md) does not count a copy either, and the comparison of replicas gives it no vote against a third replica.

**Tests.** `scrub.TestPassHasTheRateOfSnapshotsOnlyWhileItVerifiesACopy`, `scrub.TestPeerWithAnUnverifiedCopyVerifiesNoSnapshot`, and `storage.TestWrongRowOfTheOnlySourceIsNotCopied`, which is expected to fail.

**Why no complete fix is possible.** With one source, a wrong row and a correct one give the receiver the same bytes, so it can only take both or wait. A prototype waited for a second peer. On three real processes with one paused,
the rebuild had not ended after 2 minutes. The group has no quorum meanwhile, and keeps its data on one running disk, for good if the other peer is lost. That would turn a fault within the model into a loss, to guard against one outside it.
A nearly full source could keep its cut for hashes until that pins a set amount of garbage, but under load it reaches any such amount.
