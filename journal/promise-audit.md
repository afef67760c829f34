# Promise audit

A model-run check of the documented promises from the client's side, by a tester who wrote none of the product. It found
no lost commit, violation of the serial order, gap in the feed or crash, and [one error of cluster time](bugs/start_follows_late_clock.md). Two runs [failed for errors of the driver](#failed-runs). The driver is not in this repository, and shares no checking code with `internal/tools/history`.

## Method

Real server processes run in a network namespace, with 3 or 5 regions and 2 or 3 groups. Proxies give them round trips of 28 to 76 ms. Each node has an ext4 file system that drops its unsynced writes when the node is killed.
The product's source is unchanged, but its standard library adds offsets to both clocks and dials from the node's own address. A run has about 80 s of faults, and then a power loss of all nodes, a read of every key and `checksum`.

| Part | Contents |
| --- | --- |
| Requests | 150 to 300 random ones per second on 600 partitions with skew, and probes that read a write back in every region. They use all conditions and operations, through the Go client, unary gRPC and HTTP. An unknown outcome is retried with its ID, and a refused write never is. |
| Consumers | Six lasting watches, with patterns and splits; four change their node every few seconds, also in the middle of a batch. Short ones start by default, at an earlier time or at an export's token. An archiver runs throughout. |
| Processes | Kills of a node, a minority, a group's majority or all; crash loops, pauses, stalled disks, empty and old disks; a bare majority of which one member then loses its disk; a replacement beside the running process |
| Links | Partitions, also one way or of one node; flapping; delays of up to 400 ms, also in one direction between groups |
| Clocks | A minority of wall clocks wrong by up to 30 years; all by 0.8 s; all by up to a minute, with restarts; a start of all nodes 400 s ahead; monotonic steps of one node by up to an hour, and of a group or region by up to 6 s |
| Procedures | Adding, removing and replacing groups, also canceled; export, backup, freeze, `attest`; a rolling upgrade with `drain`, a rollback and `finalize` |

The kinds of fault overlap with each other and with the procedures, within the limit on lost writes. 287 faults began during a change of the topology.

The checker sorts all responses by position, replays them on a model, and compares every output, failure and version. The conflicts of that replay and real time must then form no cycle.
Each watch, export, backup and restore is compared with the same replay. A write whose ID expired before any response takes its position from the feed.

## Results

Totals of the first 33 runs, with 1.1 million requests and 737 faults, on commits from 9c5416e to 1e7be36. The last nine runs, on 1e7be36 with the final driver, had 293,200 requests, 207 faults and no violation.

| Promise | Volume | Result |
| --- | --- | --- |
| Strict serializability, atomicity, durability, versions; conditions on time and counts, ranges, `deletePrefix`, appended keys | 841,875 responses, 249,159 commits; 857 power losses of a node, 67 empty and 56 old disks | Holds |
| Positions are unique and give the serial order | The same; 1,169 writes had a position below that of a transaction that had ended before them | Holds |
| Strict reads without the log | 155,000, and 169,618 through the log | Holds |
| A snapshot read sees a prefix, within its bounds | 159,743; 56,493 with a minimum position | Holds; by the driver's clock, at most 321 ms beyond `MaxStaleness` |
| At most once; a retry returns the original; a reused ID has no effect | 43,329 resolved unknown outcomes, 19,086 repeated responses, 3,355 `ID_REUSED` | Holds; 1,229 outcomes expired in the step of 400 s |
| "Not committed" is final | 103,049 writes | Holds |
| A minority answers no strict request | 26,963 calls | Holds |
| A minority of wrong clocks does not move cluster time | The runs without a wrong majority | Holds; every commit time is within 430 ms of its call |
| The feed has each write once, whole and in order; tokens, resolved times, patterns and splits | 1,635,696 deliveries to 1,547 watches over 18,631 streams | Holds; 5 watches of an earlier time got `TOKEN_EXPIRED` |
| An export or backup is the state at its token, with every earlier acknowledged write | 97 exports, 69 backups | Holds; 32 exports and 45 calls of `backup` failed or timed out amid faults, and their output was not examined |
| An archive has no gap, and restores any instant; a restore expires old IDs | 258 instants; 60 restores into new clusters, 27 of them from backups | Holds |
| Moves keep values, versions, results and tokens | 56 changes of the topology, 37 groups erased | Holds |
| A frozen cluster accepts no write, and its backup has every acknowledged one | 16 freezes, 24,567 calls | Holds |
| A drained node admits nothing, and its group gives no second lease | 24 restarts, 1,417 calls | Holds |
| `finalize` needs the later release everywhere, and then the earlier one does not start | 3 upgrades | Holds |
| Recovery needs no operator but `attest` | Health within 60 s of each fault of a process; 96 attestations | Holds |

Two behaviors fail with an error and are by design. A backup that began before the end of a group's removal fails if that group's nodes are then stopped; the manual now says to wait for it.
`archive run` exits if no node answers at its start, so it needs a service manager.

The check was repeated after the last change to the product, on 75a427a, with 301,434 requests and 215 faults. Eight scenarios passed. The ninth **violated the promise on a minority of wrong clocks** 103 times
within 1.2 s, and no other: [a start of all nodes followed a clock that was behind](bugs/start_follows_late_clock.md).

## The checks can fail

The checker rejected each of 34 kinds of corruption of a run's own record with the expected message, 371 times in all. Among them are a stale strict read, a partial write, a commit at its deadline,
a premature resolved time and a backup without an acknowledged write. Five bugs were also planted in the servers:

| Bug | Found as | Runs that missed it |
| --- | --- | --- |
| The vote log is not synced | Nodes that exit after a power loss | |
| A move copies no stored results | Retries with another response | |
| The feed skips records that a replica lacks | Gaps | One with the default retention |
| A strict read ignores its bound | A cycle | One without the reads in every region and the short partitions, which were then added |
| One replica's answer gives that bound | A cycle | One without clock faults |

So a stale read is the hardest to provoke: it needs particular faults at once, and a run can miss it.

## Failed runs

- Three clusters shared four busy cores, and the driver's proxies starved. Adding a group then exceeded a fixed timeout of 110 s, and ended 7 s later. The driver now has a higher priority than the servers, and requires progress in every 60 s instead.
- The driver restarted the archiver while all nodes were down, and not again after it had exited. The archive thus ended early. The driver now restarts it after each exit.

## Not covered

- Latency, the user's rate and size, memory budgets, and that no call fails during a rollout or a move. The host was overloaded.
- TLS and roles, the Python and TypeScript clients, `import`, object storage, `--retain`, backups divided among hosts, and new addresses.
- Full disks, failed fsyncs, torn writes, corrupt files, quarantine and erasure; the limits on sizes; progress of other partitions during a group's outage.
- A later release with other encodings: that of the upgrade differs only in its highest version. Upgrades from earlier releases.
- More than one pair of processes for a node at a time, monotonic clocks that go back, and real networks.

## Earlier audits

Model-run audits with other drivers checked over ten million transactions on earlier commits, also with full disks, TLS and values of 1 MiB. None found a wrong answer or a lost commit.
A cluster of each of the first three releases was killed under load and upgraded, and kept every commit and result. They found these faults:

| Finding | Outcome |
| --- | --- |
| Small requests that read values of 1 MiB took up to 3,596 MiB with a budget of 1,024, and stopped unrelated keys for up to 20 s. Admission charged a request only by its own size. | The bytes that attempts read are limited. |
| While one group was down, 30 reads of 1 MiB stopped a healthy one, and unrelated partitions stayed blocked after a restart. | Fixed; see [the outage of a group](group-outage.md). |
| After a monotonic step of over 24 h, a node reported the stepped time until its next status, and IDs from it were `INVALID`. Retrying with a new ID did not help. | Fixed |
| A snapshot that did not fit beside the store blocked its receiver. | [Fixed](bugs/snapshot_without_space.md) |
| The Go client took 6.1 GiB in a fivefold overload with values of 100 KB. | [Fixed](bugs/client_unbounded_bytes.md) |
| p99.99 was 2.5 to 4.2 round trips in the first 10 s after `init`. | [Its own entry](bugs/refusals_after_init.md) |
| p99.99 was 1.30 to 1.48 in seven calm runs, and 7.59 in one that shared its machine. | The cause is not confirmed. |
| With a budget of 192 MiB on a saturated machine, a node ran 40 garbage collections per second, and one request had no response for 100 s. | It did not recur in two runs. |
| With writes of up to 1 MB, 15 new nodes on 10 or 14 cores took up to 31 round trips and failed calls for 6 to 10 s, in 3 of 3 runs. They touched 5 GB of new memory meanwhile, with half of the CPU time in the kernel. | Open |
| Reviews of changed tests found limits, faults and assertions that had been weakened, often after a failure. | Most are restored; see [weak tests](bugs/weak_tests.md) and [reads with two slow replicas](bugs/read_with_two_slow_replicas.md). |
