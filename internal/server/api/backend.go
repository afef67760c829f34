package api

import (
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// Backend is the node behind a Service. Its methods are safe for concurrent use
// and never block.
type Backend interface {
	// Submit starts all calls and returns nil, or starts none and returns the
	// reason, normally CodeOverloaded or CodeUnavailable. It does not retain the
	// slice. The Backend passes the Reply of each started call to Complete once.
	Submit(calls []txn.Call) *txn.Error
	// GetClusterTime returns the cluster time as the duration since the Unix epoch.
	GetClusterTime() time.Duration
	// GetIdentity returns the names of this node and of its standby.
	GetIdentity() Identity
	// GetHealth is called for every message of a stream.
	GetHealth() Health
}

// Health holds the criteria by which a client selects its coordinator.
type Health struct {
	IsLagging     bool          // The node is behind its peers.
	IsUnavailable bool          // It is not ready, and may refuse calls.
	CommitLatency time.Duration // The usual time from a call to its reply.
}

// Identity tells a client where to send its hedges.
type Identity struct {
	Name           string
	StandbyName    string // Equal to Name if the region has no other node.
	StandbyAddress string // The standby's client address.
	Region         string
	ClusterID      string // Empty until the node has joined a cluster.
	Group          int
	// ReplicaAddresses holds the client addresses of the other replicas of Group.
	ReplicaAddresses []string
	// These hold the client addresses of the region's nodes whose groups have been added since init, or removed.
	AddedAddresses, RemovedAddresses []string
	IsFrozen                         bool   // Group refuses writes.
	SourceClusterID                  string // Of the backup that the cluster has completely restored, if any.
}

// Acknowledge tells the clients that their calls have been stamped. The Backend
// calls it once the attempts' frames are handed to the network, and before it
// passes their replies to Complete. It never blocks and does not retain stamps.
func Acknowledge(stamps []txn.Stamp) {
	if len(stamps) == 0 {
		return
	}
	now := time.Now()
	for len(stamps) > 0 {
		if stream := stamps[0].Token.(*call).batch.caller.stream; stream != nil {
			stamps = stream.addStamps(stamps, now)
		} else {
			stamps = stamps[1:]
		}
	}
}

// Complete delivers the reply to a call that a Service submitted. It never
// blocks, and encoding happens on another goroutine, so reply.Result and
// reply.Err must not be modified afterwards.
func Complete(reply txn.Reply) { reply.Token.(*call).deliverReply(reply) }
