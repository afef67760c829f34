# Large puts delayed the small calls of the same Go client

**Found by** an independent, model-run test of the API.

**Symptom.** Beside 64 puts of 1 MiB on `forestamp dev`, a small add took seconds. Five alternating runs of each, on a host with a load
average of about 50, gave these slowest adds:

| Client | Slowest add of a run |
| --- | --- |
| One, before | 0.96 to 5.18 s |
| One, after | 0.17 to 0.73 s |
| A separate one for the puts | 0.16 to 0.47 s; 1.23 s in one of two earlier runs |

**Cause.** All calls to a node shared one ordered stream, which the node reads only as fast as it has memory for the puts.

**Fix.** Requests from 60 KiB go through a second, internal client. A second stream of the same endpoint would not suffice: tags, stamps and
the measures of a node's delay all assume one order, and a waiting put would still make its node look stalled. The second client starts with
the first large call, knows the standbys that the first has discovered, and shares its limits on calls in flight.

**Cost.** A client that sends large requests has twice the connections, and its first such call waits for one to open.

**Still open.** The size of a result is unknown when its call is sent, so large results [share the stream](large_message_delays_stream.md) of the small calls. What remains
in the table arises in the cluster, and shows with separate clients too.

**Tests.** `TestLargeCallsThatWaitForTheNodeDelayNoSmallCall`, `TestLargeAndSmallCallsShareTheLimitsOnCallsInFlight`.
