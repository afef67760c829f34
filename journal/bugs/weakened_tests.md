# Fixes weakened five tests

**Found by** a model-run review of changed tests. Each test below now fails with its planted defects, and passed with them before unless the row says otherwise.

| Test | Cause | Fix | Planted defects |
| --- | --- | --- | --- |
| `TestWindowFollowsLatencyAndRefusals` | Its one halving ended at a new lower bound. | It grows the window to 64 and checks each cause of a halving. | Either decrease is doubled. |
| `TestClientsThatDoNotReadHoldBoundedMemory` | An eviction could free memory before its measurement. That was not reproduced. | Its server evicts nothing. | The pool for results is five times as large. The old test's run gave no verdict. |
| `TestTwoPausedClientsLeaveMemoryForLargeResults` | Its timeout rose from 1 s to 5 s. | It has 1 s in simulated time, and checks which connection stays open. | Eviction takes 1.1 s, or spares the newest reply. |
| `TestConnectionLimiterClosesOnlyListedConnectionsWithoutABusyLink` | It skipped two assertions if its set-up took 100 ms. | Its cutoffs are relative to the transmissions, so every assertion runs. | A constant replaces the cutoff. |
| `TestLearnersThatHearNoMajorityOfVotersStartAGenerationAtOnce` | Every process had 1 s of uptime. | It also starts new processes, and requires their exact delay. | A claim needs 1 s of uptime, or a single replica waits too. |

Two changes were right:

- The limiter's test requires the close of a listed connection that has just sent one byte, which it once forbade. That is
  [a fix](active_connection_keeps_unread_replies.md), and the API lists no connection whose reply progresses.
- Two tests of `bench/emulated` keep their data on tmpfs. `faultfs` emulates lost writes and stalls inside each server, on any file system,
  and neither test asserts a bound on latency.

The second ordinary attempt of [a write under 512 KiB](large_write_delays_votes.md) had no test.
`TestLateWriteBecomesABulkCallOnceItsAttemptsTotal512KiB` fails without either of its two size conditions.
