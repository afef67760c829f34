# The Go client wrote to a cluster that its endpoints had left

**Found by** an independent, model-run test of the clients.

**Symptom.** After a restore, the client's only address was pointed to the new cluster. When that node paused, about 270 of 800 acknowledged
writes went to the old cluster.

**Cause.** A discovered standby was kept for ever and recognized by name alone. The stream did not name the cluster.

**Fix.** `Node` has a `cluster_id`. A discovered endpoint is disconnected as soon as its ID differs from the one that a listed endpoint has
last reported, and its pending replies are dropped. While a listed node has no ID, before `init` or just after its disk was emptied, no
discovered node is used. Until the client has reached the new cluster once, it cannot tell the move from a crash of its node, and still uses
the old standby. The Python and TypeScript clients discover nothing.

**Test.** `TestStandbyOfAnEarlierClusterGetsNoCalls`.
