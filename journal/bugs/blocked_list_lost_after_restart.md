# A restart during a group's outage blocked further partitions

**Found by** an independent, model-run test of group outages, in 3 of 3 runs each for a whole healthy group and for one replica with 16,000 blocked partitions.
Just after the restart, transfers with a blocked partition were admitted, and blocked their other partitions until the outage ended. The simulator showed the same after the restart of a node of a third group.

**Cause.** A list of blocked partitions that had not arrived counted as an empty one, at the coordinator and in the median of the replicas. A restarted replica lists its attempts only
after 200 ms, and a long list is repeated only once per second.

**Fix.** While a group is blocked:

- Execution also sends empty lists, but begins only 200 ms after it has caught up with cluster time. A list that has just grown does not delay the next.
- The median omits a peer whose list has not arrived. A replica sends its region the list as soon as it has a median, not with its next list.
- After its own start or a group's return, a coordinator refuses requests for several partitions until it has the lists of their groups. A request for one partition cannot block another.

**Rejected on paper.** Listing restored attempts at once leaves the wait for the lists of other nodes. Refusing without a timeout would need empty lists to be relayed too.

**Cost.** Those refusals are retryable and last until the next list. In a region without a replica of the group, they last 3 s if the list is empty. During an outage each replica sends up to 20 empty lists per second.

**Test.** `simulation.TestBlockedPartitionIsRefusedAcrossRestarts`; all five cases failed before.
