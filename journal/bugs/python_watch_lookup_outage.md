# Python's watch and large requests needed a name server

**Found by** a model-run test of the clients and the change feed.

**Symptom.** While lookups failed, a watch did not resume after its node's restart, and the first put of 64 KiB failed, although small puts committed.

**Cause.** Only a node's own probe held the last known addresses. The watch gave the name to gRPC, and the connections for large requests had new resolvers.

**Fix.** The watch dials the IP address of the node's current stream, and both connections of a node share one resolver.

**Cost.** None.

**Tests.** `test_large_call_and_watch_use_the_last_known_address`.
