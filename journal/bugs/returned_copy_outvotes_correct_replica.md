# A copied error left its group, returned and outvoted the correct replica

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** ap-0 had copied an altered item from us-0. The item moved to group 1, a pass of group 0 cleared the mark of ap-0, and the item moved back. us-0 and ap-0 then quarantined eu-0.

**Cause.** That of [a value that moves between shards](moved_copy_outvotes_correct_replica.md), one level higher: the agreement of one group was taken as proof that a copy had no error.

**Fix.** A mark clears only if the replicas of every group were equal at one slot after the copy, since no error then exists that could return. Each node tracks the range of slots in which its
group was equal, from the end of a pass for as long as the records agree, and sends it with its answer to the region's queries. Until the ranges intersect, a pass only advances the mark to its own start.
The other nodes of the region keep adopting that mark, which covers any number of groups on the value's path.

| option | why it was not built |
| --- | --- |
| Pass on derived marks too | The nodes of a region would renew them for each other forever. |
| Keep marks while the region has an open mismatch | The other group's pass may be days from the value. |
| Never clear a mark, and only advance it | It needs the least code, but after one rolling restart no row that is written once per pass would ever have a majority. |

**Cost.** A restart or outage in any group now prolongs all existing marks by a pass. Meanwhile a difference in a row that is younger than a pass can remain without a majority. It is still reported.
In one run with two groups, 1,200 shards and transfers between the groups, a restarted node's mark cleared after 120 s, and that of its region after 200 s.

**Test.** `TestCopyIsVerifiedOnlyOnceAllGroupsWereEqualAtOneSlot`.
