// Package upgrade decides which releases may run in a cluster, and when its active version rises.
//
// A release supports a range of versions, and writes the active one. That rises in two steps, which
// form an Attempt. Every member durably promises to run only releases that support the new version. Then
// the cluster state changes, provided that its epoch is still that of the Attempt. Any other change
// of the state thus ends the Attempt, and a node that sees a later epoch drops its promise: the state either
// has the new version by then, or never gets it through that promise. A node also drops it once a majority of
// its group has rolled back. journal/rolling-upgrades.md has the alternatives.
package upgrade

import (
	"errors"
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/topology"
)

// ErrSuperseded is the error of Attempt.CheckState.
var ErrSuperseded = errors.New("the cluster state changed during the attempt")

// ErrWrongRelease is wrapped by the errors of Node.CheckRelease.
var ErrWrongRelease = errors.New("wrong release")

// Range holds the versions that a release supports, both bounds included.
type Range struct{ Min, Max int }

func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint("version ", r.Min)
	}
	return fmt.Sprintf("versions %d to %d", r.Min, r.Max)
}

// Attempt raises the active version to Version, from the cluster state of Epoch.
type Attempt struct {
	Version int    `json:"version"`
	Epoch   uint64 `json:"epoch"`
}

// CheckState returns nil if the state of epoch may be replaced by one with a.Version. Every member must have promised a.
func (a Attempt) CheckState(epoch uint64) error {
	if epoch != a.Epoch {
		return ErrSuperseded
	}
	return nil
}

// Record is the durable state of a node. Its encoding may only gain fields, because every release reads it.
type Record struct {
	// Active is the highest version that the node knows to be active.
	Active int `json:"active"`
	// Promise covers the attempts that may still succeed, or is zero.
	Promise Attempt `json:"promise,omitzero"`
}

// Versions is what a node tells its peers in a handshake.
type Versions struct {
	Supported        Range
	Active, Promised int
	// ObservedEpoch is that of a cluster state whose version is at most Active. PromisedEpoch is that of the promise.
	ObservedEpoch, PromisedEpoch uint64
}

// Node is one process's part in the protocol. A change of Record must be durable before a promise is reported.
type Node struct {
	Supported Range
	Record    Record
	// GroupPeers lists the other replicas of the node's group.
	GroupPeers []topology.NodeID

	// rolledBackPeers lists the GroupPeers that could not keep the promise in their last handshake since it was made.
	rolledBackPeers []topology.NodeID
	// lastPeerVersions holds Supported.Max of the last accepted handshake, by NodeID, or 0.
	lastPeerVersions []int
	// observedEpoch is the highest epoch of ObserveState.
	observedEpoch uint64
	// refusedPromise is the latest promise of a peer that this release cannot keep, or zero.
	refusedPromise Attempt
}

// GetVersions returns the content of a handshake.
func (n *Node) GetVersions() Versions {
	return Versions{n.Supported, n.Record.Active, n.Record.Promise.Version, n.observedEpoch, n.Record.Promise.Epoch}
}

// GetOpenAttempt returns an attempt that the node cancels unless it ends in time, or zero. It may be that
// of a peer: one whose promise excludes the releases of all other nodes cannot change the cluster state itself.
func (n *Node) GetOpenAttempt() Attempt {
	if n.Record.Promise.Version == 0 && n.refusedPromise.Epoch >= n.observedEpoch {
		return n.refusedPromise
	}
	return n.Record.Promise
}

// CheckRelease returns an error if the process must not use its data directory.
func (n *Node) CheckRelease() error {
	switch active, promised := n.Record.Active, n.Record.Promise.Version; {
	case active > n.Supported.Max:
		return fmt.Errorf("%w: the cluster's active version is %d, but this release supports only %v: "+
			"the upgrade is finalized, so install a release that supports version %[2]d", ErrWrongRelease, active, n.Supported)
	case active < n.Supported.Min:
		return fmt.Errorf("%w: the cluster's active version is %d, but this release supports only %v: "+
			"first upgrade to a release that supports both, and run `forestamp upgrade finalize`", ErrWrongRelease, active, n.Supported)
	case promised > n.Supported.Max:
		return fmt.Errorf("%w: `forestamp upgrade finalize` has begun for version %d, but this release supports only %v: start the later release again; "+
			"if `forestamp upgrade status` then shows that version neither as active nor as promised, the node can roll back", ErrWrongRelease, promised, n.Supported)
	}
	return nil
}

// AcceptPeer returns an error if the node must not connect to a peer of its cluster. In any case it learns from
// that peer's cluster state, because a promise can prevent every connection over which a later state would arrive.
func (n *Node) AcceptPeer(peer topology.NodeID, versions Versions) error {
	n.settlePromise(versions.ObservedEpoch, versions.Active)
	n.trackRollback(peer, versions.Supported)
	if versions.Promised > n.Supported.Max && versions.PromisedEpoch > n.refusedPromise.Epoch {
		n.refusedPromise = Attempt{versions.Promised, versions.PromisedEpoch}
	}
	required := max(n.Record.Active, n.Record.Promise.Version, versions.Promised)
	describeConflict := func(subject string, supported Range) error {
		if required > n.Record.Active {
			return fmt.Errorf("%s release supports only %v, but `forestamp upgrade finalize` has begun for version %d", subject, supported, required)
		}
		return fmt.Errorf("%s release supports only %v, but the cluster's active version is %d", subject, supported, required)
	}
	switch {
	case required > n.Supported.Max:
		return describeConflict("this node's", n.Supported)
	case required > versions.Supported.Max:
		return describeConflict("the peer's", versions.Supported)
	}
	n.lastPeerVersions = append(n.lastPeerVersions, make([]int, max(int(peer)+1-len(n.lastPeerVersions), 0))...)
	n.lastPeerVersions[peer] = versions.Supported.Max
	return nil
}

// trackRollback drops the promise once a majority of the group has rolled back. Those have not promised, so the
// attempt has failed. Its cancellation may need this node's votes together with theirs.
func (n *Node) trackRollback(peer topology.NodeID, supported Range) {
	n.rolledBackPeers = slices.DeleteFunc(n.rolledBackPeers, func(other topology.NodeID) bool { return other == peer })
	if n.Record.Promise.Version > supported.Max && slices.Contains(n.GroupPeers, peer) {
		if n.rolledBackPeers = append(n.rolledBackPeers, peer); len(n.rolledBackPeers) > (len(n.GroupPeers)+1)/2 {
			n.Record.Promise = Attempt{}
		}
	}
}

// ListEarlierPeers returns the peers that did not support version in their last accepted handshake.
func (n *Node) ListEarlierPeers(version int) (peers []topology.NodeID) {
	for peer, lastVersion := range n.lastPeerVersions {
		if 0 < lastVersion && lastVersion < version {
			peers = append(peers, topology.NodeID(peer))
		}
	}
	return peers
}

// ForgetPeer removes a peer of ListEarlierPeers that is no longer a member, and has stopped.
func (n *Node) ForgetPeer(peer topology.NodeID) { n.lastPeerVersions[peer] = 0 }

// EarlierPeersError lists the peers that prevent a promise.
type EarlierPeersError []topology.NodeID

func (e EarlierPeersError) Error() string {
	return fmt.Sprintf("%d of its peers ran an earlier release when it last reached them", len(e))
}

// Promise binds the node to the releases that support attempt.Version. A member's own promise does not bind an
// empty disk that replaces it, so the node also requires that it has no connection to an earlier release.
func (n *Node) Promise(attempt Attempt) error {
	if attempt.Version > n.Supported.Max {
		return fmt.Errorf("its release supports only %v", n.Supported)
	}
	if peers := n.ListEarlierPeers(attempt.Version); len(peers) > 0 {
		return EarlierPeersError(peers)
	}
	if promise := &n.Record.Promise; attempt.Version > n.Record.Active {
		n.rolledBackPeers = nil
		promise.Version, promise.Epoch = max(promise.Version, attempt.Version), max(promise.Epoch, attempt.Epoch)
	}
	return nil
}

// ObserveState takes the epoch and the active version of any cluster state, however old.
func (n *Node) ObserveState(epoch uint64, activeVersion int) {
	n.observedEpoch = max(n.observedEpoch, epoch)
	n.settlePromise(epoch, activeVersion)
}

func (n *Node) settlePromise(epoch uint64, activeVersion int) {
	if n.Record.Active = max(n.Record.Active, activeVersion); epoch > n.Record.Promise.Epoch {
		n.Record.Promise = Attempt{}
	}
}
