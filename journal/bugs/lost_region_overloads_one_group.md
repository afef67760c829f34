# A lost region's clients overload one group

**Found by** runs of a region's loss on 110 servers. One coordinator admitted 14,640 calls per second, where most had 2,000, and the three next busiest were the other replicas of its group.
That group's threads were late in every region, and with them the hot accounts.

**Cause.** A client without `FallbackEndpoints` takes the replicas of its region's last available node as fallbacks. That suits the pause of a last node, but a lost region then sends all its 36,000 trades per second to four nodes of one group.

**Fix.** While no local node is usable, the client adds the replicas of one more listed node for each 1,000 requests per second. A quiet client opens no further connection.
`TestClientWithoutLocalNodesUsesMoreGroupsAtAHigherRate` shows it. [The runs](../full-size.md#fourth-set-of-machines) have the effect.

**Unchanged.** If all nodes of a region fail before 64 further requests, the client takes no fallback. `FallbackEndpoints` is the documented way to survive that.
