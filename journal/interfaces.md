# The cost of each interface

## Problem

A unary gRPC call costs about 90 µs of CPU, against a budget of 333 µs for a trade on five replicas. The target for the
API layer is 8 µs per request.

All figures are from a 32-core virtual machine that was running other work (load average 4 to 50). Compare them only
within a table.

## Encoding

Generated code, vtprotobuf included, builds about four objects per operation, which must then be copied into `txn.Request`.
`internal/format/apicodec` instead reads and writes the wire format directly. `go test ./internal/server/api/apicodec -bench Trade`,
three runs; vtprotobuf was not measured:

| per trade | generated code: ns | allocations | apicodec: ns | with a fast path for one-byte fields | allocations |
| --- | --- | --- | --- | --- | --- |
| decode a request | 4,635 to 5,032 | 32 | 654 to 779 | 395 to 609 | 0 |
| encode a response | 1,207 to 1,251 | 0, given the message | 220 to 390 | | 0 |
| decode a response | 3,536 to 3,982 | 25 | 703 to 942 | 640 to 754 | 0 |

The whole system has a budget of 10 allocations per trade, so the codec stays. It had a serious bug: of a message field that arrives
in pieces it kept only the last, which could drop a condition. Its tests had used only what generated code emits. They now also
generate repeated and reordered fields, and a fuzzer compares it with the standard decoder. Reading it against the specification also
showed that it clamped a `uint32` instead of truncating it, accepted a `value` that is not UTF-8, and kept an overwritten `request_id`.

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

The pacing of replies was measured again once heartbeats were gone, on nine real nodes at 3,000 writes/s, six runs each: 1,162 to 1,199
socket reads per second in the client, against 1,304 to 1,338 without, and no difference in its CPU time or latency. It stays as a
bound on the messages of a stream whose results arrive one by one.

## Allocations

`go test ./client -run '^$' -bench Trades`: one client, and one process with the API layer of three nodes and a scripted backend. CPU
is that of whole processes in µs per trade, three alternating runs at a load average of 70.

| change | rate | server: allocations | µs | client: allocations | µs |
| --- | --- | --- | --- | --- | --- |
| heartbeats; allocations per call | 24,000/s | 4.3 | 9.6, 12.8, 13.6 | 6.3 | 9.7, 14.4, 16.8 |
| acknowledgements; the server allocates per batch | | 0.28 | 11.8, 12.1, 13.9 | 6.3 | 14.2, 14.6, 16.4 |
| the client allocates per batch; the fast path above | | 0.27 | 9.6, 11.1, 14.3 | 0.33 | 11.8, 13.7, 18.2 |
| heartbeats; allocations per call | 3,000/s | 6.3 | 55, 79, 114 | 8.3 | 66, 79, 123 |
| acknowledgements; the server allocates per batch | | 2.1 | 65, 81, 91 | 7.9 | 69, 96, 101 |
| the client allocates per batch; the fast path above | | 2.1 | 52, 52, 72 | 2.0 | 60, 61, 74 |
| the server allocates per batch | 200,000/s | 0.12 | 5.2, 5.4, 5.9 | 6.1 | 6.4, 6.5, 7.0 |
| the client allocates per batch | | 0.12 | 5.0, 5.3, 6.2 | 0.18 | 6.0, 6.3, 6.9 |
| the fast path above | | 0.12 | 4.7, 4.7, 6.0 | 0.18 | 5.6, 5.7, 7.0 |

The allocations are gone, but **no change in CPU time exceeds the noise.** A batch takes about 12 allocations on each side,
and at 3,000/s it has six trades. There, the scheduler and system calls are over half of both profiles: a batch is a request, an
acknowledgement and a reply, and each passes two goroutines at each end. The 8 µs target holds at 67,000 requests/s per node and is
missed at 8,000. Going lower needs larger batches, which cost latency, or a transport other than gRPC.

## Many streams

With 3,400 clients of three nodes (10,200 streams) at 3,000 trades/s in all, one run each with four cores per side:

| stream | failed | server µs per trade | client µs |
| --- | --- | --- | --- |
| a heartbeat every 3 ms while a call is outstanding | 77% | 3,614 | 4,235 |
| acknowledgements, and a client that sleeps until a result is due | 0 | 179 | 237 |

## Memory for clients

Memory was bounded per stream, and not at all for unary calls and HTTP. With the default budget of 1,024 MiB, 300 HTTP clients that
each left 1 MiB of control characters unread took a node to 2,308 MiB. Now the node stays at 381 MiB, the peak of the 200 reads before.

| problem | rejected | chosen |
| --- | --- | --- |
| gRPC buffers a whole request before a handler learns its size | Reserving 8 MiB per receive lets a few slow senders block everyone. Counting bytes on the socket drifts with each canceled RPC. | Read the message header from gRPC's transport stream, reserve, and only then read. The window of an RPC is 128 KiB instead of 4 MiB. |
| The size of a result is unknown at admission | Reserving the maximum admits only a few reads. Dropping the result fails clients that do read. | Drop it, wait for memory of its size, and submit the call again. |
| gRPC keeps an unread response until the connection closes | | Keep the reservation until gRPC frees the buffer, and close the connection after a timeout. |
| `protojson` holds three copies of a response, one up to six times as long | Charging for the worst case | Write JSON in chunks. |

The reservation of a batch lasts until its last call is answered, because its calls share their allocations. A message of up to
128 KiB that has only partly arrived is not charged. [Memory](memory.md#connections) covers connections and queued responses.

A stream used to repeat a refusal for 5 ms without decoding (see above). That also refused requests for other partitions, so it is deleted.

Server µs of the API layer alone, from `go test ./client -run '^$' -bench APILayer`, three alternating runs:

| request | interface | before | after |
| --- | --- | --- | --- |
| transfer, 4 keys | stream | 7, 7, 8 | 6, 7, 7 |
| | unary | 39, 44, 44 | 40, 40, 41 |
| | HTTP | 69, 76, 77 | 59, 67, 67 |
| scan 1,000 rows | stream | 305, 383, 427 | 326, 331, 332 |
| | unary | 443, 485, 539 | 403, 404, 416 |
| | HTTP | 2,475, 2,567, 2,620 | **472, 482, 504** |
| get 1 MiB | stream | 1,136, 1,150, 1,239 | 975, 985, 1,008 |
| | unary | 1,291, 1,361, 1,669 | 1,087, 1,147, 1,152 |
| | HTTP | 2,355, 2,630, 2,656 | **1,460, 1,566, 1,622** |
| put 1 MiB | stream | 1,260, 1,318, 1,346 | 1,890, 2,047, 2,253 |
| | unary | 1,624, 1,655, 1,826 | 1,589, 1,677, 1,774 |
| | HTTP | 5,244, 5,378, 6,372 | 4,889, 5,625, 5,844 |

Large puts on a stream cost 55% more, probably because the small window stops the sender once per message. That is
the price of the bound. HTTP requests still pass through `protojson`.

## The bound on a response

A response over gRPC's default limit of 4 MiB reached a generated client as `RESOURCE_EXHAUSTED`, also after a commit. Documenting a
higher client limit would leave the default unsafe, and a check after evaluation is too late. So evaluation charges each output against
a budget that follows from the request alone, and fails the transaction before its effect. Read-only transactions may return 16 MiB,
because a refused read does no harm. Keys are charged at each mention, which spares a search for duplicates.

## Every interface, with a real node

`go test ./client -run '^$' -bench Interfaces -benchtime 500ms`: one real node, closed loop, one run, taken before the
changes above and below. Latency is with one worker. CPU is of the whole node, with 256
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

Large values cost 8 to 10 ms of CPU per MiB on every interface. In profiles of 1 MiB puts and gets, `codec.Bytes`
copying them into frames, reports and results takes 25% and 15% of the node's CPU, on the event loop, where it delays
other requests. The API's own copies take 14% and run beside the loop. Not fixed.

The same benchmark with row files, one run of 300 ms on a busy host. Server µs:

| request | stream | unary | HTTP |
| --- | --- | --- | --- |
| get 64 B; put 64 B; transfer | 32; 33; 40 | 119; 115; 85 | 161; 184; 199 |
| scan 10 rows; 1,000 rows | 110; 4,178 | 133; 4,696 | 252; 4,518 |
| get 1 MiB; put 1 MiB | 6,096; 10,098 | 7,662; 10,330 | 8,952; 14,321 |

A fifth of a large put went into growing a new buffer for each write of the vote log. Reusing it (6133310) took a put on the stream from 7,537, 7,667 and
34,898 µs, the last in a disturbed run, to 5,766, 5,809 and 5,908, in alternating runs of 2 s. A third of a long scan is one lock and two cache misses
per row in the row cache. Looking up 32 rows at a time would overlap them, and is not built.

## The client's own types

`go doc` showed aliases such as `Row = txn.Row` without their fields. Moving the types to a public package would keep the aliases, and copying them
would add allocations to every call. The client now declares its own, with the layout of the internal ones, and reinterprets a pointer at the codec.
`TestPublicTypesHaveTheLayoutOfTheInternalOnes` compares every field and constant.

## The value of a false condition

Reading the key after the failure could show a value for which the condition holds. So the result keeps the first 64 bytes that the condition
found. The first version always did so, and the upgrade test failed: a replay of an old vote log stored a result that differed from the one that its
client already had. A flag on each logged condition now asks for the value. It is in the condition's kind, which an earlier release rejects; in
the program's first byte, that release would have taken a write for a read.
