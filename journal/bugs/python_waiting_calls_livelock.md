# Tens of thousands of waiting Python calls never recovered from an outage

**Found by** an independent, model-run test of the clients.

**Symptom.** With 40,000 callers and a pause of the region for 6 s, no call succeeded in 43 s. Of 100,000 calls started at once, 99,000 failed.

**Cause.** Starting, expiring and retrying that many attempts took longer than their timeout, and each call without a connection polled every 5 ms.

**Fix.** A client runs 4,096 calls at once. The others, and those without a connection, wait in queues that the monitor wakes. The 40,000
callers then had no error from 4 s after the pause, and all 100,000 calls succeeded. A fixed timeout for the wait (dab4cba) refused 63,294
of those on a healthy cluster, so a waiting call is refused only while no call gets a result. A blocked loop counts for 0.1 s per tick.

**Cost.** 4,096 calls to a failed group delay those behind them until they end.

**Tests.** `OverloadTest` in `test_overload.py`.
