# The Go client wrote to a cluster that its endpoints had left

**Found by** an independent, model-run test of the clients.

**Symptom.** After a restore, the client's only address was pointed to the new cluster. When that node paused, about 270 of 800 acknowledged
writes went to the old cluster.

**Cause.** A discovered standby was kept for ever and recognized by name alone. The stream did not name the cluster.

**Fix.** `Node` has a `cluster_id`. A discovered endpoint is disconnected as soon as its ID differs from the one that a listed endpoint has
last reported, and its pending replies are dropped. While a listed node has no ID, before `init` or just after its disk was emptied, no
discovered node is used. The Python and TypeScript clients discover nothing.

That left the 50 to 150 ms between the reset of the connection and the next one, in which every call went to the old standby. The client
now reconnects at once, and gives discovered nodes no new call until that has succeeded or failed. An address that leads to no running
node cannot be told from a crash, nor a connection that falls silent from a pause, and the standby must take the calls in both. The
restore procedure therefore stops the old cluster first, which a change of DNS needs anyway, since it moves no open connection.

**Cost.** After a crash of the only listed node, new calls wait for one refused connection, or for 3 s behind a proxy that accepts it and hangs.

**Tests.** `TestStandbyOfAnEarlierClusterGetsNoCalls`, `TestStandbyGetsNoCallsWhileTheListedEndpointReconnects`.
