# An evicted gRPC connection stayed charged as a read in progress

**Found by** a model-run reading of the memory gate. A test reproduced it.

**Symptom.** The guard would count 128 KiB for good for each such connection, and so hold back clients earlier and earlier.

**Cause.** The gate admits a connection before gRPC allocates its state, and that read ends with the next one or with `Close`. If the limiter has closed the socket meanwhile,
gRPC fails to set `TCP_USER_TIMEOUT`, and closes only the raw socket.

**Fix.** A cleanup finishes the read once the collector finds the connection unreachable. The guard collects whenever it closes the gate.
A check of the socket after the admission would leave a race, and finishing the read with the handshake would leave gRPC's allocations uncharged.

**Test.** `listener.TestConnectionThatIsEvictedAtTheGateLeavesNoReadUnfinished`.
