# One blocked link stopped the relay of blocked partitions

**Found by** an independent, model-run test of group outages, in 2 of 2 runs. A ready node [needed a relayed list](blocked_list_empty_behind_blocked_links.md), and its link to one
group peer was blocked. It admitted five transfers with a blocked partition, which blocked their other partitions.

**Cause.** Of the peers that had the list, only that of the lowest region relayed it, even if it did not reach the receiver.

**Fix.** Every peer that has the list relays it.

**Rejected on paper.** The receiver could name one peer in its heartbeats. That needs a new field, and leaves a gap whenever that peer fails.

**Cost.** A region without a local list gets up to four copies instead of one. Nothing is relayed unless partitions have been blocked.

**Test.** `health.TestListIsRelayedAroundABlockedLink`.
