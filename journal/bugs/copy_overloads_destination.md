# The start of a copy overloads a destination that is short of CPU (open)

**Found by** [`growth.toml`](moving_hot_chain.md#growthtoml), whose slowest trades come early in the copy.

**Cause.** A flow starts at 40 MiB/s, whatever its groups can take, and learns of a delay only after a round trip. The transfers of that time queue in the destination, which as the mirror takes part in every trade
of a moving hot account. Its replicas then count as slow, and their substitutes add work.

The slowest trade in the simulator, in round trips, for seeds 1 to 3. It is 1.2 while the shards are only mirrored.

| rate of a flow | slowest trade |
| --- | --- |
| From 40 MiB/s | 5.41; 4.48; 5.96 |
| From 10 MiB/s | 1.39 to 3.08 |
| Always 4 MiB/s | 1.25 to 1.33 |

**Not fixed.** A lower start did not suffice, and was not measured on real processes.

**Not reproduced.** The scenario also reached 2.46 without a known lack of CPU. With cheap attempts, a simulated group joined during pauses within 1.56, against 1.55 without growth: at 2,000 and 8,000 trades/s, with hops of
1 to 3 ms, and with connections in slow start. The simulator does not model the disk that all nodes of the scenario share.

**Test.** `simulation.TestCopyToANewGroupOnSlowCoresKeepsLatency` is expected to fail. Its trades are a thirteenth of the scenario's and its copy has the full rate, so it exaggerates the copy's share of the CPU.
