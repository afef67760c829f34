# After a start of all nodes, one slow wall clock makes commit times and staleness too low (open)

**Found by** [the last audit](../sixth-release-audit.md), with a wrong wall clock in one of three regions and a crash of all nodes.

**Symptom.** For about 1.5 s after the restart, 13 writes had commit times up to 0.8 s before their calls, and 17 reads with a `Snapshot` had a commit time and a `Staleness` that were too low together, by up to 0.9 s.
No condition on time was decided in that state. The reads with a bound on staleness reported none, as strict reads do. The serial order agreed with real time.

**Cause,** by the code and the clock model. A bare majority that starts takes the lowest of its wall clocks, and steps forward once a majority is known to be ahead. Commit times and the reported staleness are in that cluster time.

**Why no fix is possible there.** One clock that is behind cannot be told from the others being ahead, and cluster time can never go back, so the highest clock would be a permanent error.
Waiting for more clocks would keep a bare majority from committing. Only a mark on the response could tell a caller, which the API lacks.

**Test.** `clock.TestStartOfABareMajorityIgnoresOneWallClockThatIsBehind`, expected to fail.
