# Python's `close` left the stream of a watch open

**Found by** an independent, model-run test of the clients.

**Symptom.** Four closed clients whose iterators were still referenced held all watches of a node, and a forked child could create no client.

**Cause.** A watch has its own channel, which only the end of its generator closed. A suspended generator never noticed `close`.

**Fix.** `close` ends the suspended generators, and a running one ends before its next batch. The caller's iterator then raises `WatchError`.

**Test.** In Python, `test_close_ends_the_stream_of_a_suspended_watch`.
