# What an operator sees

## The latency behind the alert

During pauses, Go clients saw at most 288 ms while `status` showed a p99.99 of 449 ms. A coordinator that resumes answers calls that a hedge
has long finished, and it cannot see how long a call waited in its socket, which gave a suspended node the best median.

| option | outcome |
| --- | --- |
| Drop the calls that overlap a pause of the node | Hides the real delay of clients that do not hedge. Not built. |
| The client cancels the losing call, and a hedge carries its elapsed time | The cancellation races with the reply when the node resumes, and time in a socket stays invisible. Not built. |
| The client reports each request's latency in its next message, all in one histogram | Closer, but 30 to 170 ms above the benchmark. |
| **The same, with reads apart** | Within 10 ms, or 4%, in all 15 figures; the buckets are 9% apart. It costs 6 bytes per request and no message. |

The third option was expected to agree by construction. But the benchmark's figure is of trades, and a hedged read cannot take the standby's copy
of a result: the slowest reads took 355 to 467 ms, where the slowest trades took 256 to 286. At 6% of the requests they set the p99.99.

`scenarios/pauses.toml` at 3,000 trades/s with 20,000 accounts, on one virtual machine of 8 cores. p99.99 in ms of regions 0 to 4, one run per row:

| version | benchmark | `client_latency_seconds` | `request_duration_seconds`, the earlier figure |
| --- | --- | --- | --- |
| one histogram | 234, 253, 277, 292, 289 | 339, 356, 402, 411, 403 | 503, 507, 534, 511, 552 |
| | 236, 252, 274, 285, 273 | 266, 290, 436, 377, 445 | 464, 503, 548, 548, 635 |
| | 239, 253, 254, 276, 267 | 324, 345, 324, 403, 437 | 463, 509, 538, 511, 550 |
| reads apart (faf3e70) | 237, 250, 265, 290, 272 | 239, 256, 275, 294, 279 | 466, 503, 528, 545, 549 |
| | 225, 252, 261, 276, 272 | 231, 256, 265, 279, 279 | 463, 506, 528, 511, 541 |
| | 240, 248, 263, 272, 272 | 239, 254, 270, 279, 279 | 466, 498, 509, 541, 546 |

In one run on a saturated host, 7% of the trades were refused. The benchmark and the clients' metric were then infinite in every region, and
the earlier figure was about 1 s. A client's first request is measured by the node, because a command-line client sends no further message.

## A slow node

The first plan was to show the protocol's own estimate. With three regions and one node suspended in every 100 ms, this is the share of 100
samples in which the nodes that exchange frames with it took it for slow, one run each:

| groups | suspended | idle | under load |
| --- | --- | --- | --- |
| 1 | 50 ms | 0 | 0 |
| 1 | 80 ms | 0 | 47 to 81% |
| 2 | 50 ms | 0 to 32% | 17 to 100% |
| 2 | 80 ms | 0 | 100% |

It is built to react within tens of milliseconds to a node that delays requests, and misses an idle one. A node therefore also measures
how late its own timer fires. The intervals are random, since one of 100 ms would be in phase with a CPU quota. Samples are counted, not time, so
a pause of any length is one sample of 100. At 80 ms of 100, 59% of them were over 20 ms late. In the six runs above, with 15 pauses and five
disk stalls each, no node was marked slow. An idle node that is suspended for 50 ms of 100 should reach about 30%, below the threshold of 40%.

## Differing configurations

Versions and settings differ during every rolling upgrade, whose procedure waits for `status`, so they are notes unless `--require-uniform` is given.
Addresses are a problem. Comparing them by majority blames the only correct node if every SIGHUP was forgotten, and sending all addresses is
quadratic in the nodes. Each node sends a hash of its own addresses and the sum of those that it has for all; the true sum names exactly the outdated nodes.
