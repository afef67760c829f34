# A Python client could not reconnect while asyncio's default executor had a backlog

**Found by** an independent, model-run test of the clients.

**Symptom.** With a host name as the endpoint and over 3 s of queued `asyncio.to_thread` jobs, every call failed after a restart of the node.

**Cause.** The TCP probe of [python_dead_endpoints](python_dead_endpoints.md) resolved the name in the program's default executor, and
the wait in that queue counted towards its timeout. So did the iterations of a busy event loop, also for an IP address.

**Fix.** The probes of each disconnected node run on a thread of their own, with a blocking socket. That thread is the cost.

**Tests.** In `test_connection.py`: `test_host_name_is_reconnected_while_the_default_executor_is_occupied` and
`test_probe_succeeds_while_each_loop_iteration_exceeds_its_timeout`.
