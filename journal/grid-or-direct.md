# Grid routing or direct sends

## Problem

A coordinator's batch must reach five replicas of every participant group. With direct sends, each node exchanges frames with all
others, so frames and sockets per node grow with the cluster. On the [grid](../docs/architecture.md#routing) a node has only the nodes
of its region and its group as peers, but a batch takes an extra hop and travels on two routes.

## Options

- **Grid:** the product.
- **Direct:** every message goes to its receiver, once. The outbox has a buffer for every node. Those of grid neighbors keep their
  pace, and the others send at most every 4 ms, twice `RemoteInterval`. Commit 67dc1e8 adds this as `Tuning.Direct`, and c1456d7 removes it.

## Measurement

The load of `scenarios/cluster/mission.toml` at 15,000 trades/s per group, for 20 s on a new cluster, one run each. Servers have 8 cores;
**links were tunnelled and machines shared** ([setup](real-machines.md#setup)). Ratios are those of the worst region. The direct variant
was built on f9ac118 and the grid on eb0ae72, which also changes catch-up and the admission window for bursts.

| | 25 servers, grid | 25 servers, direct | 60 servers, grid | 60 servers, direct |
| --- | --- | --- | --- | --- |
| trades/s | 75,000 | 75,000 | 180,000 | 180,000 |
| median ratio | **1.18** | 1.22 | **1.22** | 1.30 |
| p99 ratio | **1.28** | 1.33 | **1.34** | 1.58 |
| p99.99 ratio | **1.43** | 1.50 | **1.48** | 1.84 |
| late or refused trades | 0 | 0 | 0 | 0 |
| hedged trades | 711 | 1,191 | 2,915 | 24,317 |
| server CPU per trade | 390 µs | 390 µs | 399 µs | 406 µs |
| frames per trade | **2.01** | 2.47 | **1.80** | 3.39 |
| frames per second and node | 6,030 | 7,410 | 5,400 | 10,170 |
| bytes to peers per trade | 12,710 | **5,300** | 12,281 | **6,119** |
| peers per node | 8 | 24 | 15 | 59 |
| peer sockets per node, in region 0 | 146 to 501 | 129 to 181 | 34 to 134 | 131 to 144 |

Sockets were counted once: under load, except for direct sends on 60 servers, where the load had just ended. A peer needs two. The
rest are mostly the transport's [redundant connections](packet-loss.md), about 50 for each wide-area link on which they are active. No loss
was configured, yet that was so on 8 of 48 such links with the grid on 60 servers; the trigger was not investigated. The copies count
as frames and bytes above.

## Decision

The grid stays. Its latency is lower at both sizes, the gap widens with the cluster, and its frames per node did not grow from 25 to 60
servers. It costs 2.0 to 2.4 times the bytes, for the same CPU time.

- Direct sends also met the contract at both sizes. They would suit a small cluster whose bandwidth is the limit.
- The comparison does not separate the topology from the second route and the pacing, and the 4 ms were not tuned.
- Neither variant ran on more than 60 machines, and direct sends did not run with faults. In the [simulator](simulation.md#scale),
  the grid halves the frames at 100 nodes.

## Blocked links

236bde6 chose routes by the health of nodes, and went directly only when both observers of the receiver were silent. With the local
links of two of three regions blocked, every node was healthy to someone, and a batch reached one replica of three. Routes now follow the
state of links, which the heartbeats already carried. `TestRandomBlockedLinks` blocks 5 to 25% of the directed links, in every other set
with their reverse. It requires readiness wherever direct links would suffice, and a commit from every ready node.

| step | outcome |
| --- | --- |
| Go directly to every node that the grid does not reach | Not built: every node would dial every dead one. |
| Probe direct links while the grid reaches no healthy majority of a group | 8 of 100 sets fail with 3 regions and 2 groups. The reached majority included a replica that was cut off from its own group. |
| Reached replicas also pass batches on; ready with one healthy replica per group | 5 of 180 sets fail. In four, the only reached replicas voted but were slow, for lack of a fast quorum. |
| Ready also with any majority | In the remaining set, no neighbor of the node heard of the group at all, which looks like its outage. The test accepted that, until [a later fix](bugs/ready_without_group_contact.md). |
