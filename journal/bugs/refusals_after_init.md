# A new cluster refused calls for half a second after it was ready

A model-run [audit of the promises](../promise-audit.md) saw a p99.99 of 2.5 to 4.2 round trips in the first 10 s after `init`. With ten real processes and about 5,000
writes per second, the slow calls were all in the first 500 ms. Each had been refused as `OVERLOADED`, and had then committed in one round trip.

**Cause.** Before a group's first slot, its lag counts from the epoch. Coordinators took that for congestion, shrank their windows to 32 calls, held that
for 300 ms, and then needed 300 ms to widen them again.

**Fix.** Such a lag is no congestion. The slowest call of the first 250 ms took 2.34 to 3.79 round trips in 12 runs before, and 1.13 to 1.89 in 6 runs after, on a host with other load.

**Test.** `simulation.TestNewClusterKeepsTheContractFromWhenItIsReady`.
