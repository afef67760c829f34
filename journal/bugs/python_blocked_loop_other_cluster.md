# A blocked event loop ended the Python client's wait for its endpoints

**Found by** an independent, model-run test of [the clients' fix](listed_endpoint_other_cluster.md), in 2 of 2 runs. A client with addresses of two clusters used the one that answered first.

**Cause.** The 250 ms counted from the constructor, but connections open only while the event loop runs.

**Fix.** They count the monitor's ticks, as the client's other waits do.

**Test.** `test_blocked_event_loop_does_not_end_the_wait_for_all_addresses`.
