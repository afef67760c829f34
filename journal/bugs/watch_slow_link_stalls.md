# The feed never passed a slot whose transfer took over 4 s

**Found by** a model-run test of the clients and the change feed.

**Symptom.** With the local replica down and links of 5 Mbit/s, a transaction of 3 MB was sent and discarded again and again.

**Cause.** The timeouts of a read and of a stalled watch covered the whole transfer.

**Fix.** Both count only the time in which no byte of a page arrives.

**Cost.** None.

**Tests.** `feed.TestWatchWaitsForAPageWhileItsBytesArrive`.
