# One blocked link stopped a group of three while its third replica copied a snapshot

**Found by** a model-run test of ordering, in 2 of 2 runs. The link between the two current replicas was blocked, and nothing committed from 1 s later.

**Causes.**

- Ballots took relay paths, but announcements and states did not. Each of the two thus stopped at the end of its reserved slots.
- Both told the third that they needed it, but it stayed inactive while it heard an active majority that was ahead.
- The [availability seeds](../availability-seeds.md) found a third. A needed replica of five stayed inactive unless it had direct links to two others.

**Fix.** Announcements and states take relay paths. A replica is active if it hears an active peer, and all such peers need it.

**Mixed releases.** The fifth release relays and accepts any message in a `Forward`. Membership has always assumed that messages are delayed, reordered and duplicated.

**Cost.** While that link is blocked, the copying replica votes and logs records, although the others could do without it.

**Tests.** `simulation.TestLinkBetweenTheSourcesOfACopyingReplicaMayBeBlocked`, `TestCopyingReplicaWithOneLinkCompletesAMajority`.
