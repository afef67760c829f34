# Frames beyond 2 MiB/s have no copy against packet loss (open)

**Found by** the measurements of [packet loss](../packet-loss.md): with one copy, a loss of 0.1% delays 51 to 79 frames in 10,000, against a goal of 1.

**Cause.** Second copies have a budget of 2 MiB/s per link.

**Why it is open.** Without the budget, overloaded receivers that had lost packets asked for copies, received 147 MB/s instead of 85, and stayed overloaded. A receiver cannot tell that loss from a link's.

**Test.** `transport.TestPacketLossDelaysFewFramesOfABusyLink` is expected to fail. It runs the rotation on a simulated clock and computes the expected share of late frames, so it draws no losses.
At 2.7 MiB/s that is 14 in 10,000. The goal holds at half of that rate, and at the full rate with a budget of 8 MiB/s.
