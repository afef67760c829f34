# Lookups, dials and keepalives

**Problem.** Independent, model-run tests with mock name servers and a mock firewall found five faults of one kind: each caller had a
timeout that was chosen for a TCP connect, and that also covered something slower.

| fault | effect | cause |
| --- | --- | --- |
| the first name server is down | no commit within 90 s of a 4 s outage; Go and Python clients never connect | The timeouts of 1.5 and 3 s included a lookup of 5 s. Go cancels a lookup whose only caller has left, so each dial began at the first server again. |
| a name moves while a command waits | `init --timeout 50s` fails at 10 s | gRPC's resolver repeats no successful lookup within 30 s. A name that was absent at first did work. |
| the first address is unreachable | no connection | `net.Dialer` gives each address at least 2 s, and races only IPv4 against IPv6. |
| a firewall drops flows that were idle for 240 s | large writes fail for 30 s | The first keepalive came after 5 minutes. |
| a node with 5,000 TLS clients restarts | p99 of about 2 s for all of them | Each redialed every 100 ms with a new gRPC channel, and all began their handshakes at once. |

## Lookups

A dial timeout of 15 s passes the first test, but makes each reconnection wait for the lookup, and probes a black-holed path at the
kernel's backoff. `internal/dialer` instead detaches the lookup from its callers, and keeps the last answer. The cluster now commits
within a second of the outage, and a new client connects after 5.0 s (Go) or 5.3 s (Python).

- A dial waits 250 ms for a fresh answer. Without that wait, the first redial after a move would reach the old cluster.
- The addresses belong to one client or node, not to the process. A client that is created after a move never sees the old ones.
- The address that accepted last is not preferred: the kernel of a paused node accepts, and a client would stay with it.
- Nor is the first address that accepts enough. A tester put a paused node or a dead proxy on it, and `status` and the Python client, which gRPC
  had led to the second address, stayed with it. A failed handshake now rotates the addresses, and admin commands give gRPC all of them.
- `Options.Dialer` and a Python `dns:///` target hide their lookups. They rely on the handshake timeout, which doubles to 12 s.
- Python gives gRPC the IP address, with the name as `grpc.default_authority`, against which gRPC checks the certificate.
- The TypeScript example was expected to work, because Node.js finishes the lookup of an aborted `fetch`. Ten attempts in a row failed all the same.
  A request now stays open for 10 s after its timeout, so its connection is reused: a commit after 6.3 s. Each further connection still needs a lookup.

## Redials

A plain backoff would keep a busy client from a node that has returned, and fail calls in a rolling restart, whose next node stops
before the backoff ends. So calls end it: eight of them, or one that has no other local node. Redials then follow the load, not the number
of clients. The Go client also connects before it creates a channel. The two changes were not measured apart.

Two nodes restart in turn under 5,000 clients and 1,000 trades/s, on six cores of a loaded host, in alternating runs. No call failed in any.

| | highest p99 of a 2 s sample, ms | seconds from each SIGTERM to a healthy group |
| --- | --- | --- |
| before | 1,810; 2,881; 2,232 | 9, 10; 10, 12; 11, 12 |
| after | 461; 755; 1,053 | 5, 6; 10, 6; 8, 9 |

The cost is that an idle client lacks a restarted node for up to 8 s, and its first call in that time may wait for a handshake. Peers keep their
bound of 250 ms, now with jitter, since a node has few neighbors.

## Keepalives

All peer connections now have the settings that streams had: a probe after 5 s, and a close after 30 s. The end that sends frames has none,
because with its user timeout of 2 s one lost probe would close it. A firewall that loses its state drops both connections of a peer, so an idle bulk
connection is replaced when the other one breaks. One that was written to within those 2 s took 30 s, and now has 5 s to get any acknowledgment. Closing it
at once would discard a large frame at each short outage of a slow link. A bulk or snapshot connection that is dropped alone [still takes 30 s](bugs/dropped_bulk_flow.md).

## Smaller findings

- **gevent.** gRPC's waits stopped all greenlets. `init_gevent` moves them to gevent's pool of ten threads, of which each stream keeps one, so the client enlarges it.
- **Fork.** The wait for gRPC's threads included numpy's. Threads that have inherited a Python thread's name no longer count. A list of gRPC's names
  would also exclude other libraries' named threads, but a name missing from it would hang a child, which is worse than a wait of 3 s.
- **Oversized headers.** HTTP/2's decoder closes the connection for one field over the limit. A higher limit with a check in the handler only moves that edge, and lets
  connections without a certificate [exceed the memory budget](bugs/http_headers_exceed_memory.md). The manual now says what happens.
