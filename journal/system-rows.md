# System rows and the cluster state

**Problem.** Upgrades, safe restarts, freezing, import fences and growth each need a fact that all nodes agree on. The only replicated
data were users' rows, which are hashed to a group and open to users. Such facts had gone into `IDENTITY`, which needs every node
running for a change and can only grow.

## Where the rows are

These options were compared by reading the code that each would change; the last two were built.

| option | why not |
| --- | --- |
| A fourth `state.Space` | A record's write has no space, and the write buffer, row cache, flush, snapshot ranges and checksums each handle two. All would get a case, and so would the executor's overlay. |
| An extra shard, one past the last | Exports would skip it for free, but the point index, the flush's bins, snapshots and the scrubber all take the shard from the key's hash and loop over the count. |
| A reserved hash tag | Any tag is a valid user's key today. |
| Keys above the limit of 4 KiB | Built first, in the belief that a user's key may hold any bytes: `txn.Request.Validate` accepts them. It costs 4 KiB in each program and record. The first test on real processes failed with "key is not valid UTF-8": the API has checked that since its first commit. |
| **Keys that begin with the byte `ff`** | Chosen. Only placement, validation and exports have a case. |

Consequences:

- A row lies in the shard of its hash, which its group need not own, after all users' keys. Dropping a shard must end at `ff`.
- The API's decoder accepts the import fence although it is not UTF-8. Only the Go client's own encoder can send it.
- A write holds the partitions of its conditions exclusively, so the batches that test one fence execute in order. Their loads still overlap.

## The state

| question | choice | rejected |
| --- | --- | --- |
| Who writes the first state? | Nobody: an absent row stands for epoch 1, version 5 and the layout of `init`. | A write at `init` or at the first start needs a writer, a retry and a state "not yet there" in every reader. A later release whose new clusters start at a later version must write it in `init`. |
| How is the shard map encoded? | The initial group count and the moved shards: 41 KB with all 4,000 shards moved and a lease for each of 200 groups. | One number per shard would exceed the limit on a value at the permitted 2^20 shards. |
| Who announces a new epoch? | The executors of group 0, which also read the row at a start. | The updater may die between its commit and its announcement. |
| Is it cached before it is used? | No. The state is committed, so it is safe to use at once. | A full disk would stop propagation, and a node with an old disk goes back in any case. |

The random seeds did not detect a start that omits the read of the row, in 500 runs: some cache always survived. A scripted test loses all caches.
