# Without a fast quorum, any ordinary write held bulk calls at their minimum window

**Found by** a model's reading of the code, and then reproduced.

**Symptom.** With three regions 190 ms apart, one node down and a few small puts per second, an import of 15 MB ran at 0.66 MB/s, against 2.4 with all nodes. Shard moves use the same window.

**Cause.** Bulk calls yield to ordinary ones when execution lags 40 ms beyond the time of a decision. That time allowed for one hop, and a group without a fast quorum needs two.

**Fix.** It allows for the second hop while fewer healthy replicas than a fast quorum remain. The import then ran at 2.7 MB/s, against 3.1 with all nodes, and the slowest put took 0.35 s instead of 0.38 (one run each).

**Cost.** If the remaining replicas are nearer than the farthest one, bulk calls may then delay ordinary ones by up to half a round trip more.

**Test.** `TestBulkLoadOmitsTheSecondHopOfAGroupWithoutAFastQuorum`.
