// Package replica drives the roles of node.Node: it steps them, performs their requests to
// storage and the transport, and replaces their store by a snapshot when they need one.
//
// # Threads
//
// From 1,000 frames per second, a node reads its sockets and takes new calls once per millisecond, because waking a thread for each costs
// more than handling it. Each hop then waits up to 1 ms. Below half that rate, each input wakes the node at once.
//
// That tick also runs ordering and the coordinator while their steps are short. Long steps, execution and the evaluator run on goroutines
// of their own, and the next tick sends their messages. It thus never waits for either.
package replica
