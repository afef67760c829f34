# A second outage within 30 s started a needless snapshot

**Found by** an independent, model-run test of [the wait for all peers](snapshot_despite_retained_records.md), in 2 of 2 runs.

**Cause.** A replica waited at most once in 30 s, even if it had caught up in between.

**Fix.** The arrival of records permits a new wait.

**Test.** `catchup.TestSecondOutageAfterACatchUpWaitsForAllPeersAgain`.
