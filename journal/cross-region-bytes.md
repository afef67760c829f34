# Bytes between regions

## Problem

Users pay for each byte between regions, and the only metric counted the bytes to all peers, most of which stay within a region.

## Floor

A trade of `capacity.toml` has 267 bytes, and four other regions must log it: **1.07 KB**, or a little less with compression. Each participant group gets a
part of its own, which repeats the request's ID, digest and steps, and each part takes two routes. From 60,000 generated trades, in batches of 60:

| groups | participants | bytes of the parts | on eight links | with S2, 0.7 µs per trade | with Zstandard's fastest level, 6 µs |
| --- | --- | --- | --- | --- | --- |
| 2 | 1.69 | 311 | 2.5 KB | 1.8 KB | 1.6 KB |
| 3 | 2.02 | 333 | 2.7 KB | 1.9 KB | 1.6 KB |
| 12 | 2.65 | 375 | 3.0 KB | 2.0 KB | 1.7 KB |
| 40 | 2.82 | 387 | 3.1 KB | 2.0 KB | 1.7 KB |

Results, in up to three copies, and reads add about 0.4 KB. Votes, heartbeats and frame headers depend on the number of nodes, not on the rate.

## Measurements

`cross_region_sent_bytes_total` per trade, without TLS and TCP headers, one run each unless stated:

| cluster | trades/s | uncompressed | with S2 (c8e4465) |
| --- | --- | --- | --- |
| 5 regions × 2 groups, emulated | 11,000 | 3,365 | 2,568 |
| 3 regions × 2 groups, emulated, on two machines | 25,000 | 1,598 and 1,540 | 1,181 and 1,316; in the second, nodes were often slow |
| 5 × 2 on a saturated machine, with many slow nodes | 11,000 | 5,431 | 4,349 |
| 5 × 1 on five machines | 6,000 to 28,000 | | 1,277 |
| 5 × 12, emulated | 20,000 | 4,789 | |
| 5 × 2 on ten machines, through outages and restarts | 28,000 to 30,000 | 3,784 to 5,470 in six runs | |

## Decision

The transport compresses frames between regions with S2. That takes 2.3 to 4.8% of a server's CPU time, about 10 µs per trade with five regions, and saves 0.8 KB.
At an assumed $0.02 per GB and $0.04 per core-hour, the bytes cost 140 times as much as the CPU time. The benchmark's values are random text; real ones compress better.

| rejected | saving | reason |
| --- | --- | --- |
| One route | about 40% | The second route hides a relay's pause and one link's jitter. |
| One copy of a result | 0.2 KB | The standbys' copies hide a coordinator's pause. |
| Zstandard | 0.25 KB | It takes nine times as long, on the goroutine that sends votes. |
| One part for all groups, divided by the relay | 0.4 to 0.9 KB before compression | S2 removes the same repetition without a new message format. |
| Compressing catch-up data and bulk batches | not measured | They are rare, and a large frame would delay the network role. |
