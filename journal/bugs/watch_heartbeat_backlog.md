# A consumer fell behind an idle feed

**Found by** a model-run test of the clients and the change feed.

**Symptom.** The manual's loop, with 140 ms to store each token, got a write 25 s late after an idle minute.

**Cause.** A node sends a response at least every 100 ms, gRPC buffers megabytes of them, and the clients yielded each separately.

**Fix.** The clients read on while the consumer is busy, and yield all that has arrived as one batch. From 1 MiB on they hold back the node as before.

**Cost.** A watch holds up to two more responses in the client.

**Tests.** `client.TestWatchMergesTheResponsesThatWaitForTheConsumer`, and in Python `test_stream_checks_its_cluster_merges_responses_and_can_be_canceled`.
