# A busy node that lost all its peers kept waiting for their frames

**Found by** a model-run reading of the code. It was not reproduced on real processes, because it takes 2,000 frames per second.

**Cause.** Ordering [waits up to 300 ms](../decision-tail.md) for the input of a busy node, and only an arriving frame could end that state. With one region, a group would close every slot that late while all other groups were down.

**Fix.** The state also ends after a second without a frame.

**Test.** `health.TestBusyNodeThatLosesAllPeersWithdrawsItsWatermark`.
