# A replica copied a snapshot although a peer retained its records

**Found by.** An independent, model-run test of the core.

**Symptom.** A node that had missed one write copied the whole store from its nearest peer. A healthy, more distant one had the records.

**Cause.** `Fetcher` considered only the peers that it had heard. After a start or a partition, the first "compacted" answer thus began a transfer.

**Fix.** Unless every peer is a source, `requestSnapshot` waits for up to 2 s and holds execution. A peer that is heard meanwhile is asked for the records first.
Waiting for the end of the joining stage would not cover a partition.

**Cost.** While a peer is down, a rebuild starts 2 s later. A peer that stays silent for longer counts as down. Unless records arrive, a replica waits at most once in 30 s,
so that repeated outages cannot prevent a request; a second need for a snapshot in that time does not wait.

**Test.** `catchup.TestRecordsComeFromThePeerThatIsHeardLast` and `TestFailedPeerDelaysOnlyTheFirstSnapshotRequest`. On servers, 2 of 2 restarts
copied a snapshot before the fix, and 0 of 12 after it.
