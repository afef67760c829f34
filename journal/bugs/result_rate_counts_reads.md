# The rate of writes included reads and hedges

An independent, model-run test in a browser found it. The page also said that an outage affects only the keys of its group.

**Cause.** The rate counted the coordinator's replies.

**Fix.** It counts the answered writes of the latency figures. The summary mentions the blocked partitions of other groups.

**Test.** `TestResultRateCountsEachAnsweredWriteOnce`, `TestSummaryStatesNoOutageOfAnUnreachableMajority`.
