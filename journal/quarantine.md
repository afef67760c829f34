# A replica that is known to be corrupt

On 236bde6 the scrubber only reported. With a balance altered from 100 to 900 on one of three replicas, that replica stayed ready and returned
900, a backup through it held 900, and a rebuilt peer copied 900. The majority was then wrong, and `status` blamed the one correct replica.
The finding was in memory, and "majority" meant a majority of the replicas that happened to be compared: two of five could blame a third.

| option | outcome |
| --- | --- |
| Keep voting, and suppress results, reports, records, snapshots and backups | Keeps the fast quorum. But each of five channels, and every later one, needs its own check, and the replica's durable slot would let others delete records that only it still has. Not built. |
| Repair the shard from the majority | The wrong value has fed later transactions, so other shards may differ too, and a pass takes 3 days per TB. Not built. |
| Delete the store and rebuild at once | A lost write that no operator chose. It can coincide with the replacement of another machine, and exceed the fault model. It also destroys the evidence. Not built. |
| Exit | A supervisor restarts it in a loop, and `status` shows only `unreachable`. Not built. |
| **Stop the roles, durably, and keep the process** | To peers it is a crash, which is safe at any time and already tested. Only two paths bypass the roles, peer streams and exports, and each has one check. |

The price is that of a crashed replica until an operator acts. With three regions, a restart of a second replica then stops the group.

Three details came from asking how the first design could still blame or serve wrongly:

- **A verdict must name a store, not a node.** Peers repeat it until the shard agrees again, since the replica may have crashed before it was
  durable; without more, that would quarantine the rebuilt node. Each store records the first slot at which it may be compared, and a
  finding applies to it only if it is from that slot or later.
- **A copy is no evidence.** If two replicas differ and the third is rebuilt from one of them, two now agree. The same first slot excludes
  stores that are younger than an open difference from any majority. A [later rule](bugs/early_copy_outvotes_correct_replica.md) also covers records and earlier copies.
- **The limit of 16 findings** could be filled by one replica that differs everywhere, and hide a second. There is now one finding per blamed store.
