// Package client is the Go client of Forestamp.
//
//	c, err := client.New(client.Options{Endpoints: []string{"127.0.0.1:7400"}})
//	...
//	result, err := c.Commit(ctx, client.NewTxn().
//		IfAtLeast("{alice}/balance", 30).
//		Add("{alice}/balance", -30).
//		Add("{bob}/balance", 30).
//		Move("{bob}/item/7", "{alice}/item/7"))
//
// A Client batches concurrent transactions on one stream per node, with two more
// for larger ones, retries with the same request ID, avoids and hedges around a slow or
// paused node, and can fall back to other regions. A transaction applies at most once,
// and an *Error tells whether it may have applied.
//
// # Connections
//
// Use one client per process and region, because batches form inside a client: a lone request leaves at once, and under load a request
// waits up to 2 ms for its batch. Requests from 60 KiB use a second connection to each node, and in a busy client those from about 7 KiB or
// 40 operations use a third, so that they delay no smaller one. The first such request opens it. The client redials a node after a random
// delay that doubles from 100 ms to 8 s, but every 100 ms while it is busy or its calls have no other local node. It sends nothing to a
// node that says it is unavailable while another is not. After an UNAVAILABLE refusal it tries up to two other nodes at once. Its request
// IDs carry the cluster time, so the local clock may be wrong.
//
// A client stays in one cluster, and moves to another only once every listed address that answers leads there. An address that has
// stopped answering keeps it from moving, except in a migration: the client has last seen its cluster frozen, and the other was restored
// from that. Until it moves it uses no node of that other cluster, and none that has yet to join one. Its first call waits up to 250 ms
// for all Endpoints to answer. If none is available, it waits up to 1.5 s for the fallbacks, and at most three quarters of AttemptTimeout.
// If they name different clusters, calls are UNAVAILABLE until they agree.
//
// # Fallback regions
//
// New calls go to another region only while every node of Endpoints is in one of these states:
//
//   - Not connected. That ends when a connection opens.
//   - It says that it is unavailable: it starts, catches up, drains or is cut off. That ends at the next pong, within 25 ms under load.
//   - A pong or acknowledgement has taken longer than a whole commit, and at least 100 ms. So has a result after it was due, if the node is
//     lagging. That ends when it answers; after 2 s if that is its mean delay.
//
// The client then uses the region with the least sum of the measured round trip and the commitLatencyUs that its nodes report, which need
// not be the nearest. It also hedges there when no local node has answered for 20 ms. A delay of the whole cluster moves no calls.
//
// The client stays connected to each fallback node, which counts towards that node's limit. A busy client opens up to eight connections to
// each, so that TCP slow start does not delay the switch. Two regions suffice as fallbacks. If Endpoints itself spans regions, the same
// rules apply with the fastest region first.
//
// Without FallbackEndpoints, a client that has sent 64 requests while only one of its region's several nodes is available takes that node's
// replicas as fallbacks, and keeps them. While no local node is usable, it adds those of one more node for each 1,000 requests per second.
// DisableHedging prevents both.
//
// # Slow nodes
//
// The client measures three delays of each node: of a pong, of the acknowledgement that a call was stamped, and of a result after the time
// that the acknowledgement gave. The usual value of each is the lower quartile over the region, so neither distance nor a cluster-wide
// overload counts against a node.
//
//   - If a node says that it is lagging, or has a mean delay over twice the usual one plus 1.5, 3 or 10 ms, the client sends it no new
//     calls while it has better nodes, and pings it at most every 25 ms.
//   - If a node is waited for 8 ms longer than twice the usual delay, the client sends it no new calls until it answers.
//   - The client hedges from 20 ms for a result. For a pong or an acknowledgement it does so from 1 ms, or later if some node has just
//     recovered from such a wait. It sends the unacknowledged calls, those of the node's last message and the reads to a second node at
//     once, and each other write when its result is due.
//
// A late result counts only while no later call has one. A hedge goes to the node's standby or to that node's standby, which receive copies
// of its results, so an acknowledged write or logged read waits for that copy and costs the replicas nothing. The first result wins. Sustained hedges are
// limited to 10% of requests. Hedging needs two nodes in the region; the client connects to a standby that Endpoints does not list, and
// uses it only while it is in the cluster of the listed endpoints. After a listed endpoint's connection is reset, the standby gets no new
// call until the next connection has opened or failed. Unless hedging is disabled, the client also spreads its calls over the nodes of
// groups that are added to the cluster. It stops dialing those of removed groups.
package client
