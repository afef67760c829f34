# The Python client stopped reconnecting after one unexpected exception

**Found by** a model's reading of the client. A test in which `Thread.start` fails then showed it.

**Symptom.** After one thread had failed to start, the client never connected to that node, and a commit failed at its timeout.

**Cause.** `maintain_connection` caught only `ConnectionError`, and nothing observed the end of its task. Both a stream and a probe start threads.

**Fix.** Any `Exception` of a stream ends only that stream, and is the cause in the errors of its attempts. After one of a probe, the stream is tried.

**Cost.** None.

**Test.** `test_reconnection_continues_after_a_thread_fails_to_start`.
