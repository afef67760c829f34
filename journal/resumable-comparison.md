# Comparisons that resume

**Problem.** A scrub pass takes 6 days at 2 TB. Its position and each replica's record of agreement were in memory, and a round that one replica missed voided its shard until
the next pass. An unverified copy or a dispute therefore ended only after 6 days without a restart in its group. `checksum` read everything under one cut, which pins garbage for hours,
lost all its work with one node, and named no shard. This came from reading the code; no test has that size.

## The scrubber

| option | verdict |
| --- | --- |
| Each replica stores its own slot per shard | 4,000 slots per write, and a replica that restarts between its answer and the verdict still has a gap. |
| Rewind to the first missed span when all replicas are back | With a replica that misses every other round, nothing beyond that span is ever compared. |
| **The pass is the group's, and advances only over agreement** | It has no gaps, so 64 slots describe it. A second cursor compares the other replicas while the first cannot advance. |

Agreement of all replicas at a slot is a fact about the group, whoever reports it. A store uses it only if that slot is at least its `first_slot`, since an earlier store took part otherwise.
The leader continues from the newest position in the answers, so a rebuilt leader loses nothing. The last disputed slot had to become durable with it:
a restart used to erase all earlier agreement, which kept that from ending a later dispute.

Nothing more could be deleted: [the digests](effect-digests.md#what-the-scrubber-keeps) had already replaced the tracking of copies. The default rate stays, because a pass of one day is
24,000 random reads per second on an aged store of 2 TB.

## `checksum`

Each step has a cut of its own, and each node hashes shards until a minute has passed. A group advances as far as its slowest replica. A limit in time needs no estimate of sizes or of the pacer's rate,
and a small cluster still takes one step at one slot. Checksums are sums of row hashes, so they do not depend on the steps, and the results of all periods need one pass.

Blame still uses the sum over all shards. By shard, it could tell the operator to rebuild two replicas of three.
