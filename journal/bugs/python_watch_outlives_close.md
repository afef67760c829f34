# Python's `close` left the stream of a watch open

**Found by** an independent, model-run test of the clients.

**Symptom.** Four closed clients whose iterators were still referenced held all watches of a node, and a forked child could create no client.

**Cause.** A watch has its own channel, which only the end of its generator closed. A suspended generator never noticed `close`.

**Fix.** `close` ends the suspended generators, and interrupts the wait of a running one. The caller's iterator then raises `WatchError`.

**What failed.** The first fix let a running watch end at its next batch, which a silent node delayed by 10 s. The model-run test of it also found that a `TokenExpiredError` referred to its gRPC call, so a fork in its handler failed. It is now raised outside the `except` block.

**Test.** In Python, `test_close_ends_the_stream_of_a_suspended_watch` and `test_close_ends_the_wait_for_a_silent_node_and_an_error_refers_to_no_call`.
