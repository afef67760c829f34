# A task that iterated over a Python watch could ignore its cancellation

**Found by** a model-run test of the clients and the change feed.

**Symptom.** About one cancellation in eight was lost on a busy event loop, and the task went on consuming.

**Cause.** Before Python 3.12, `asyncio.wait_for` returns a result that has arrived together with a cancellation.

**Fix.** A timer puts the timeout into the queue of responses. The client has no other such call.

**Cost.** None.

**Tests.** `test_stream_checks_its_cluster_merges_responses_and_can_be_canceled`.
