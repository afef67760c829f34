# A bulk or snapshot connection that alone is dropped stalls for 30 s (open)

**Found by** [tests with a mock firewall](../dialing.md#keepalives). The firewall drops one flow without a reset, and passes the connection for frames to the same peer.

**Cause.** Only the user timeout of 30 s ends such a connection. A shorter one would discard a large frame at each short outage of a slow link.

**Option.** Close it after 5 s without any acknowledgment during which the connection for frames was acknowledged throughout. That is not built.

**Tests.** `transport.TestBulkConnectionThatAloneIsDroppedIsReplaced` and `transport.TestStreamThatAloneIsDroppedFails` are expected to fail.
