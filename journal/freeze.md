# Freezing

**Problem.** The documented change of topology was a backup and a restore, with writers running. A counter reached 19,931 in the old
cluster and 18,542 in the new. No command stopped writes: draining all nodes also stopped the backup.

A flag that coordinators test is not enough. A paused or cut-off coordinator has admitted its calls already, and stamps them again when
it resumes. The refusal must be a function of the serial order. It must also rank below the stored result, or the retry of a committed
write would be told that it did not commit. So no coordinator refuses from a cache, and a refused write costs a round of consensus.

## How an attempt learns whether its group is frozen

The options were compared by argument; only the last was built.

| option | why not |
| --- | --- |
| Every write reads a row | One queue for all writes of a group, on the path of every trade. |
| Writes join the row's queue only while a change is unresolved | Their links would depend on timing. Versions follow from the links, and unloaded attempts must get the same links again. |
| The row holds the intervals of frozen slots | A deferred attempt can report hours later, so the history could be pruned only by agreement. The evaluator would need it too. |
| **No slot is queued while an attempt on the gate is unresolved, and a refused program is marked** | Chosen. |

The gate thus changes between slots. Its attempts name no other key, so the stall is their decision and one read, and depends on no other
group. The mark is a flag in the program, which the evaluator, the deferred entries and a peer's records already carry: none of them
changed. A trade pays a nil test at its queueing and a prefix test for each key that it writes; that cost was not measured.

Earlier attempts may still be unresolved when `freeze` returns. That is harmless: a backup's cut follows the gate's slot and waits for them.

## Races

| race | remedy |
| --- | --- |
| An `unfreeze` times out, a later `freeze` succeeds, and the paused node then continues. | The command reads the gates' versions in one call and writes on that condition in another. `freeze` writes even if the group is frozen. Without the condition, the seeds fail within seconds. |
| One attempt of a call is refused, and another follows an unfreeze. | The call waits for its later attempts. Ending it at the first refusal gave a "not committed" for a committed write in the seeds. |
| The verdicts of earlier attempts are lost in a partition. | At first the call waited for them too, and ran into its timeout of a minute. A refusal shows that the home group has no result, which settles them. |

`UNAVAILABLE` would have needed no new code, but clients redirect it to two more nodes and retry it, each time with a round of consensus,
and avoid the node that sent it.

## Extending the gate

The fence of a [restore](restore.md) is its second field. [Ownership of shards](shard-moves.md) has a row of its own, which stalls the slots behind it in the same way.
A group that is added to a frozen cluster must be frozen before it owns a shard.
