# Confirmation of each result by a second region

**Problem.** [Digests of effects](effect-digests.md) stop a wrong replica within 1 s, but its answers until then escape. Only a second result can withhold those.
An [earlier prototype](bugs/differing_value_is_served.md) needed both of two regions, and had a p99.99 ratio of about 3.

**Prototype.** Every region sends its result, and the coordinator answers at the first two that are equal, also from a standby's copies. It withheld an altered value in the simulator.
It sends whole results and not hashes, and loads reads in all regions, so its bytes are an upper bound.

Ratios of the worst region, without and with confirmation. All runs were model-run.

| simulator, 15 nodes, 20,000 trades each, no clock error | median | maximum | target for p99.99 | bytes between regions per trade |
| --- | --- | --- | --- | --- |
| calm | 1.06, 1.18 | 1.10, 1.23 | 1.25 | 3,650, 4,600 |
| each replica of a group pauses for 300 ms | 1.09, 1.27 | 1.39, 1.54 | 1.5 | 3,660, 4,570 |
| one region down, the worst of 5 | 1.18, 1.56 | 1.23, 1.62 | 1.4 | 3,260, 3,870 |
| two regions down, the worst of 10 | 1.81, 2.28 | 1.88, 2.35 | | 3,600, 4,140 |

The real runs had 15 processes on 8 shared cores, 6,000 trades/s for 20 s, and the clock errors, jitter and pauses of `exchange.toml`. They alternated.

| real runs | without | with |
| --- | --- | --- |
| median | 1.12, 1.12, 1.12 | 1.26, 1.25, 1.26 |
| p99.99 | 1.48, 1.71, 1.60 | 2.01, 1.68, 1.63 |
| CPU per trade, µs | 734, 777, 740 | 777, 751, 736 |
| frames per trade | 7.9, 7.8, 7.8 | 9.0, 9.2, 9.3 |
| bytes between regions per trade | 4,035, 4,149, 4,108 | 5,082, 5,069, 5,073 |

The expected gain over the earlier prototype is real: the tail stays within the contract of 2.5, even with two regions down, and the median within 1.3.

**Against it.** Every trade takes a tenth of a round trip longer, which misses the target median of 1.1 and the 1.15 that `exchange.toml` checks. The targets for pauses
and for a lost region are missed too. It also does not close the bug: two regions can use one wrong report, and a replica that has copied a wrong write confirms it.

**Choice.** Removed. Commit 9d7d082 added the prototype and its measurement, and b644534 removed them.
