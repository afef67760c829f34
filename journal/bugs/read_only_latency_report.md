# A read-only client could add samples to the write latency

**Found by** an independent, model-run test of the roles.

**Symptom.** One message gave a cluster without writes a p99.99 of 60 s.

**Cause.** Reported latencies were recorded whatever the role.

**Fix.** Latencies of writes count only from a caller that may write. They cannot be matched with the calls of a stream, because a client
reports a failure to any node that it reaches.

**Test.** `TestRolesOnEveryInterface`.
