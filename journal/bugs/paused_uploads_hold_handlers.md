# A client that paused during small uploads held a node's handlers

**Found by** an independent, model-run test of the clients, in 5 of 5 runs. 70 s after the pause, about 90% of another client's 300 concurrent puts were `OVERLOADED`.

**Cause.** Only the read of a large message had a timeout. A unary call held its handler for as long as a smaller one was incomplete.

**Fix.** A connection is closed once its small uploads have together made no progress for 5 s. A timeout per message would also end bursts that share a slow link.

**Test.** `api.TestStalledSmallUploadLosesItsConnection`.
