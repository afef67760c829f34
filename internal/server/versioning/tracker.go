// Package versioning runs the protocol of package upgrade in a server: it keeps the node's
// record in the file VERSION, and carries out `forestamp upgrade finalize`.
package versioning

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/upgrade"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// promiseTimeout is the age of a promise at which a node cancels its attempt, whose coordinator must have stopped.
const promiseTimeout = attemptTimeout + 5*time.Second

// Supported holds the versions of this release.
var Supported = upgrade.Range{Min: wire.MinVersion, Max: wire.MaxVersion}

// StateStore is the Tracker's view of a cluster.Store.
type StateStore interface {
	GetCachedState() *cluster.State
	UpdateState(ctx context.Context, update func(*cluster.State) error) (*cluster.State, error)
}

// Tracker is one node's part in upgrades. It is safe for concurrent use.
type Tracker struct {
	*host.Host
	states StateStore

	mutex         sync.Mutex // Never held during I/O, because handshakes take it.
	node          upgrade.Node
	activeVersion atomic.Int64 // That of node.

	writeMutex    sync.Mutex
	durableRecord upgrade.Record // Guarded by writeMutex.
}

// NewTracker returns the Tracker of a release that supports the given versions.
func NewTracker(h *host.Host, states StateStore, supported upgrade.Range) *Tracker {
	node := upgrade.Node{Supported: supported}
	for region := range h.Layout.RegionCount {
		if peer := h.Layout.GetNode(region, h.Layout.GetGroup(h.Self)); peer != h.Self {
			node.GroupPeers = append(node.GroupPeers, peer)
		}
	}
	return &Tracker{Host: h, states: states, node: node}
}

// LoadRecord implements storage.Options.CheckVersionFile. The file is absent until the first attempt.
func (t *Tracker) LoadRecord(data []byte) error {
	t.durableRecord = upgrade.Record{Active: cluster.FirstVersion}
	if data != nil {
		if err := json.Unmarshal(data, &t.durableRecord); err != nil {
			return fmt.Errorf("decode the file VERSION: %w", err)
		}
	}
	return t.changeNode(func(node *upgrade.Node) error {
		node.Record = t.durableRecord
		return node.CheckRelease()
	})
}

func (t *Tracker) changeNode(change func(*upgrade.Node) error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err := change(&t.node)
	// No part of the process may write a later version, though it runs until the record is durable.
	t.activeVersion.Store(int64(min(t.node.Record.Active, t.node.Supported.Max)))
	return err
}

// getNode returns a copy of t.node, which must not be changed or asked for its peers.
func (t *Tracker) getNode() *upgrade.Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return new(t.node)
}

// GetVersions implements transport.Config.GetVersions.
func (t *Tracker) GetVersions() upgrade.Versions { return t.getNode().GetVersions() }

// CheckVersions implements transport.Config.CheckVersions.
func (t *Tracker) CheckVersions(peer topology.NodeID, versions upgrade.Versions) error {
	err := t.changeNode(func(node *upgrade.Node) error { return node.AcceptPeer(peer, versions) })
	if err != nil {
		t.WarnAboutPeer(peer, "refused a peer whose versions conflict with this node's", err)
	}
	return err
}

// GetActiveVersion returns the version in which the node may write. It never falls.
func (t *Tracker) GetActiveVersion() int { return int(t.activeVersion.Load()) }

// RequireVersion returns the refusal of a call that needs version, or nil. It is the gate of every
// feature that an earlier release could not execute.
func (t *Tracker) RequireVersion(version int) *txn.Error {
	if version <= t.GetActiveVersion() {
		return nil
	}
	switch versions := t.GetVersions(); {
	case version <= versions.Active:
		return nil
	case version <= versions.Promised: // Another node may already admit the request.
		return &txn.Error{Code: txn.CodeUnavailable, RetryAfter: host.PollInterval, Message: fmt.Sprintf("the request needs version %d, which is being activated", version)}
	default:
		return &txn.Error{Code: txn.CodeInvalid, Message: fmt.Sprintf(
			"the request needs version %d, but the cluster's active version is %d; see `forestamp upgrade status`", version, versions.Active)}
	}
}

// DescribeVersions returns that part of the node's status.
func (t *Tracker) DescribeVersions() *adminv1.Versions {
	versions := t.GetVersions()
	return &adminv1.Versions{
		MinSupported: uint32(versions.Supported.Min), MaxSupported: uint32(versions.Supported.Max), Active: uint32(versions.Active), Promised: uint32(versions.Promised),
	}
}

// writeRecord returns when the record is durable. It stops the server if that fails, or if the record excludes this release.
func (t *Tracker) writeRecord() error {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	node := t.getNode()
	if node.Record == t.durableRecord {
		return nil
	}
	data, err := json.Marshal(node.Record)
	if err == nil {
		err = t.Storage.WriteVersionFile(data)
	}
	if err != nil {
		err = t.DescribeStorageError(err)
	} else if err = node.CheckRelease(); err == nil {
		t.durableRecord = node.Record
		t.Logger.Info("versions changed", "active_version", node.Record.Active, "promised_version", node.Record.Promise.Version)
		return nil
	}
	t.Fail(err)
	return err
}

func (t *Tracker) observeState(epoch uint64, activeVersion int) {
	_ = t.changeNode(func(node *upgrade.Node) error {
		node.ObserveState(epoch, activeVersion)
		return nil
	})
}

// FollowState keeps the record up to date with the cluster state, and cancels abandoned attempts, until the server stops.
func (t *Tracker) FollowState() {
	var promise upgrade.Attempt
	var promisedAt time.Duration
	for host.SleepContext(t.Context, host.PollInterval) {
		state := t.states.GetCachedState()
		if t.observeState(state.Epoch, int(state.ActiveVersion)); t.writeRecord() != nil {
			return
		}
		if current, now := t.getNode().GetOpenAttempt(), t.Clock.GetMonotonic(); current != promise {
			promise, promisedAt = current, now
		} else if promise.Version != 0 && now-promisedAt >= promiseTimeout {
			if _, err := t.endAttempt(promise); err != nil && t.Context.Err() == nil {
				t.Logger.Warn("an abandoned upgrade could not be canceled", "promised_version", promise.Version, "error", err)
			}
			promisedAt = t.Clock.GetMonotonic()
		}
	}
}
