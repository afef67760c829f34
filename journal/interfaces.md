# The cost of each interface

## Problem

A unary gRPC call costs about 90 µs of CPU, against a budget of 333 µs for a trade on five replicas. The target for the
API layer is 8 µs per request.

All figures are from a 32-core virtual machine that was running other work (load average 4 to 50). Compare them only
within a table.

## Encoding

Generated code, vtprotobuf included, builds about four objects per operation, which must then be copied into
`txn.Request`. That was rejected by counting, not measured. `internal/api/apicodec` instead reads and writes the wire
format directly: four allocations per request, and tests against the generated code.

Three server processes with a backend that answers after 150 ms, one client, a trade of two conditions and four
operations. CPU is that of whole processes, and the servers' includes 1.2 µs at 250,000/s and 30 µs at 10,000/s for the
backend's own timer.

| change | rate | server µs | client µs |
| --- | --- | --- | --- |
| bytes carried as the unknown fields of an empty message | 250,000/s | 9.8 | 7.4 |
| a gRPC codec with reused buffers | 250,000/s | 8.0 | 6.2 |
| the same | 50,000/s | 20.7 | 14.8 |
| every call refused, after decoding | 250,000/s | 7.6 | 6.0 |
| refused without decoding for 5 ms after each refusal of the node | 250,000/s | 5.8 | 5.6 |

Unknown fields needed no server option, but growing that slice took a fifth of the server's profile.

## Messages cost more than bytes

The wrong guess was that encoding would dominate. At low rates the cost is per message: each wakes two goroutines at
each end, and a thread wake-up takes 30 to 50 µs here. So a client fills one node's batch per tick and then rotates,
instead of spreading requests one by one. Three alternating runs at 10,000/s:

| change | server µs | client µs | median latency, ms |
| --- | --- | --- | --- |
| 1 ms tick | 65, 69, 66 | 54, 56, 51 | 153.3 |
| 2 ms tick | 59, 71, 56 | 51, 57, 49 | 153.8 |
| and replies at most every 1.8 ms | 57, 57, 53 | 47, 45, 42 | 154.4 |

What remains is mostly heartbeats, which the [hedging threshold](hedging.md) needs. In a real cluster at 330 trades/s
per node, the API and gRPC goroutines take 2.5% of a core per node, scheduler time not included. So the 8 µs target
holds at 80,000 requests/s per node and is missed at low rates.

## Every interface

`go test ./client -run '^$' -bench Interfaces -benchtime 500ms`: one real node, closed loop, one run, taken before the
message pacing above and the unary changes below. Latency is with one worker. CPU is of the whole node, with 256
workers, or 8 in the last three rows.

| request | latency, ms: stream | unary | HTTP | CPU, µs: stream | unary | HTTP |
| --- | --- | --- | --- | --- | --- | --- |
| get 64 B | 4.1 | 4.2 | 4.4 | 29 | 123 | 185 |
| put 64 B | 4.3 | 4.5 | 4.4 | 25 | 102 | 181 |
| transfer, 4 keys | 4.4 | 5.2 | 4.9 | 34 | 127 | 241 |
| scan 10 rows | 4.4 | 5.3 | 5.1 | 55 | 140 | 256 |
| scan 1,000 rows | 6.2 | 8.6 | 8.6 | 2,152 | 2,926 | 4,745 |
| get 1 MiB | 8.4 | 8.4 | 8.9 | 9,779 | 10,755 | 12,425 |
| put 1 MiB | 8.4 | 7.7 | 13.4 | 8,239 | 11,747 | 16,196 |

The worst gap that this layer caused was the unary call, which converted through generated messages both ways. Server
µs in three alternating runs:

| change | transfer | scan 1,000 rows |
| --- | --- | --- |
| generated messages | 115, 124, 149 | 2,471, 2,671, 3,390 |
| the stream's codec | 97, 102, 104 | 1,680, 2,085, 2,198 |
| and reused RPC goroutines | 83, 86, 92 | 1,362, 1,765, 1,829 |

HTTP stays on `protojson`, because it is for scripts.

Large values cost 8 to 10 ms of CPU per MiB on every interface. In profiles of 1 MiB puts and gets, `codec.Bytes`
copying them into frames, reports and results takes 25% and 15% of the node's CPU, on the event loop, where it delays
other requests. The API's own copies take 14% and run beside the loop. Not fixed.
