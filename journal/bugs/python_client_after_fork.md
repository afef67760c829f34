# A Python client could not be created after a fork

**Found by** an independent, model-run test of the clients.

**Symptom.** A child got `RuntimeError` if its parent had ever created a `Client`. An `AsyncClient` in the child crashed a parent whose
client was open.

**Cause.** The event loop was cached for the life of the process, and `AsyncClient` had no check. gRPC's threads also outlive `close`: they
stop in the background, once the garbage collector has freed the last channel.

**Fix.** Each process has its own loop. Before a fork, closed channels are collected, and on Linux the parent waits up to 3 s for gRPC's
threads to end. Without either step, some children hung. gRPC's asyncio API cannot be used across a fork, so if a client was open, both
kinds of client raise `RuntimeError` in the child before they touch gRPC.

**Test.** `test_forked_child_works_unless_a_client_was_open`.
