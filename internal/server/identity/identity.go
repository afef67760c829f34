// Package identity keeps what a node knows of its cluster, and checks its disk and its peers against that.
package identity

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	probeInterval = 200 * time.Millisecond
	probeTimeout  = 2 * time.Second
)

var errPeerUninitialized = errors.New("the peer has no cluster identity yet")

// Manager holds the node's knowledge of its cluster. An empty log is trusted
// only for the process that init itself found empty, and the nonce identifies
// that process: any later one may have lost votes together with its disk.
type Manager struct {
	*host.Host
	nonce            uint64
	isNonceInherited bool       // From an earlier process on this data directory.
	mutex            sync.Mutex // Serializes adoption.
	identity         atomic.Pointer[encodedIdentity]
	known            chan struct{} // Closed when identity is set.

	contacted map[topology.NodeID]bool // By NodeID: the node's identity is merged into this one. Guarded by mutex.
	// isCurrent is set once that holds for a majority of some group. One of those
	// replicas has lost no write, so identity then lacks no expired request and no restore.
	isCurrent atomic.Bool
}

type encodedIdentity struct {
	*adminv1.Identity
	data []byte
}

// NewManager returns a Manager without an identity.
func NewManager(h *host.Host) *Manager {
	m := &Manager{Host: h, nonce: rand.Uint64(), known: make(chan struct{}), contacted: map[topology.NodeID]bool{}}
	m.recordContact(h.Self)
	return m
}

// IsCurrent reports whether the identity lacks no expired request and no restore.
func (m *Manager) IsCurrent() bool { return m.isCurrent.Load() }

// Load reads the stored identity, if any, and checks it against the cluster file.
func (m *Manager) Load() error {
	if err := m.loadNonce(); err != nil {
		return m.DescribeStorageError(err)
	}
	data, err := m.Storage.ReadIdentity()
	if err != nil {
		return m.DescribeStorageError(err)
	}
	if data == nil {
		return m.requireEmptyStorage()
	}
	stored, err := DecodeStoredIdentity(data, m.GetCluster(), m.Self)
	if err != nil {
		return fmt.Errorf("data directory %s: %w", m.DataDirectory, err)
	}
	return m.publishIdentity(stored.Identity)
}

// DecodeStoredIdentity parses the identity file's contents and checks them against the cluster file.
func DecodeStoredIdentity(data []byte, cluster *config.Cluster, self topology.NodeID) (*adminv1.StoredIdentity, error) {
	stored := &adminv1.StoredIdentity{}
	if err := proto.Unmarshal(data, stored); err != nil {
		return nil, fmt.Errorf("decode cluster identity: %w", err)
	}
	return stored, checkStoredIdentity(stored, cluster, self)
}

// requireEmptyStorage keeps data of unknown origin out of any cluster.
func (m *Manager) requireEmptyStorage() error {
	chunks, err := m.Storage.Log.ReadChunks()
	if err == nil && (len(chunks) > 0 || m.Storage.Store.GetAppliedSlot() > 0) {
		err = errors.New("the data directory holds data but no cluster identity")
	}
	if err != nil {
		return m.DescribeStorageError(err)
	}
	return nil
}

func checkStoredIdentity(stored *adminv1.StoredIdentity, cluster *config.Cluster, self topology.NodeID) error {
	if err := admin.CheckIdentity(stored.GetIdentity(), cluster); err != nil {
		return err
	}
	n := cluster.Nodes[self]
	if stored.NodeName != n.Name {
		return fmt.Errorf("expected node %q, but this process is node %q", stored.NodeName, n.Name)
	}
	if stored.NodeId != uint32(self) {
		layout, id := cluster.GetLayout(), topology.NodeID(stored.NodeId)
		return fmt.Errorf("expected node %s in region %s and group %d, but its cluster file has region %s and group %d",
			n.Name, cluster.Regions[layout.GetRegion(id)], layout.GetGroup(id), n.Region, n.Group)
	}
	return nil
}

func (m *Manager) bindIdentity(identity *adminv1.Identity) *adminv1.StoredIdentity {
	return &adminv1.StoredIdentity{Identity: identity, NodeName: m.GetName(m.Self), NodeId: uint32(m.Self)}
}

func (m *Manager) publishIdentity(identity *adminv1.Identity) error {
	data, err := proto.Marshal(identity)
	if err != nil {
		return err
	}
	if m.identity.Swap(&encodedIdentity{identity, data}) == nil {
		close(m.known)
	}
	return nil
}

// GetClusterID returns the cluster ID, or "" if the node has none.
func (m *Manager) GetClusterID() string {
	if identity := m.identity.Load(); identity != nil {
		return identity.ClusterId
	}
	return ""
}

func (m *Manager) GetEncodedIdentity() []byte {
	if identity := m.identity.Load(); identity != nil {
		return identity.data
	}
	return nil
}

// PrepareInit implements admin.Backend.
func (m *Manager) PrepareInit(proposal *adminv1.StoredIdentity) (uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if id := m.GetClusterID(); id != "" {
		return 0, fmt.Errorf("already belongs to cluster %s", id)
	}
	if err := checkStoredIdentity(proposal, m.GetCluster(), m.Self); err != nil {
		return 0, err
	}
	// The proposal of `topology apply` has only the groups that exist, and so not this node's.
	if count := int(proposal.Identity.GroupCount); count > m.Layout.GetGroup(m.Self) && count != m.Layout.GroupCount {
		return 0, fmt.Errorf("the number of groups is %d in this node's cluster file, but %d in that of the command", m.Layout.GroupCount, count)
	}
	return m.nonce, m.storeNonce()
}

// AdoptIdentity implements admin.Backend.
func (m *Manager) AdoptIdentity(identity *adminv1.Identity) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.GetClusterID() != "" {
		return m.mergeIdentity(identity)
	}
	if err := admin.CheckIdentity(identity, m.GetCluster()); err != nil {
		return err
	}
	if int(m.Self) >= len(identity.Nonces) {
		return fmt.Errorf("cluster %s has no group %d as far as the peer knows; `forestamp topology apply` adds a group", identity.ClusterId, m.Layout.GetGroup(m.Self))
	}
	if err := m.storeIdentity(identity); err != nil {
		return err
	}
	m.Logger.Info("joined cluster", "cluster_id", identity.ClusterId)
	return nil
}

func (m *Manager) storeIdentity(identity *adminv1.Identity) error {
	data, err := proto.Marshal(m.bindIdentity(identity))
	if err != nil {
		return err
	}
	if err := m.Storage.WriteIdentity(data); err != nil {
		m.Fail(m.DescribeStorageError(err))
		return err
	}
	return m.publishIdentity(identity)
}

// GetExpiredRequests implements admin.Backend.
func (m *Manager) GetExpiredRequests() *adminv1.RequestSet {
	if identity := m.identity.Load(); identity != nil {
		return identity.ExpiredRequests
	}
	return nil
}

// ExpireRequests implements admin.Backend.
func (m *Manager) ExpireRequests(clusterID string, requests *adminv1.RequestSet) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.mergeIdentity(&adminv1.Identity{ClusterId: clusterID, ExpiredRequests: requests})
}

// mergeIdentity durably merges the mutable fields of other. The caller holds mutex.
func (m *Manager) mergeIdentity(other *adminv1.Identity) error {
	if id := m.GetClusterID(); id == "" || other.GetClusterId() != id {
		return fmt.Errorf("cluster ID %q differs from %s, the cluster of node %s", other.GetClusterId(), cmp.Or(id, "none"), m.GetName(m.Self))
	}
	if err := admin.CheckRequestSet(other.ExpiredRequests); err != nil {
		return err
	}
	current := m.identity.Load().Identity
	merged := proto.CloneOf(current)
	if merged.Restore = admin.MergeRestores(current.Restore, other.Restore); other.ExpiredRequests != nil {
		merged.ExpiredRequests = admin.MergeRequestSets(current.ExpiredRequests, other.ExpiredRequests)
	}
	if proto.Equal(merged, current) {
		return nil
	}
	return m.storeIdentity(merged)
}

// recordContact notes that the identity of peer is merged into this node's.
func (m *Manager) recordContact(peer topology.NodeID) {
	// A group that is not active may have taken its identity from an outdated peer, or may have missed later changes.
	if layout, group := m.GetLayout(), m.Layout.GetGroup(peer); m.isCurrent.Load() || group >= layout.GroupCount || !layout.IsGroupActive(group) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.contacted[peer] = true
	contactCount := 0
	for region := range m.Layout.RegionCount {
		if m.contacted[m.Layout.GetNode(region, m.Layout.GetGroup(peer))] {
			contactCount++
		}
	}
	if contactCount > m.Layout.RegionCount/2 {
		m.isCurrent.Store(true)
	}
}

// CheckPeerIdentity accepts the handshake of a peer of the same cluster. A node
// without an identity adopts the peer's, and any other merges it.
func (m *Manager) CheckPeerIdentity(peer topology.NodeID, data []byte) error {
	if len(data) == 0 {
		return errPeerUninitialized
	}
	if !bytes.Equal(data, m.GetEncodedIdentity()) {
		identity := &adminv1.Identity{}
		err := proto.Unmarshal(data, identity)
		if err == nil {
			err = m.AdoptIdentity(identity)
		}
		if err != nil {
			m.WarnAboutPeer(peer, "refused a peer of another cluster", err)
			return err
		}
	}
	m.recordContact(peer)
	return nil
}

// IsFirstProcess reports whether this process took part in init. The node must have an identity.
func (m *Manager) IsFirstProcess() bool {
	return !m.isNonceInherited && m.identity.Load().Nonces[m.Self] == m.nonce
}

// WaitForIdentity asks the peers in turn, this node's group first, until the
// node has an identity from them or from init. It returns whether the log is
// trusted, which means that this process took part in init.
func (m *Manager) WaitForIdentity(ctx context.Context) (trusted bool, err error) {
	if m.GetClusterID() == "" {
		m.Logger.Info("data directory is empty; waiting for `forestamp init`, `forestamp topology apply` or a peer that knows the cluster")
	}
	peer := m.Layout.GetNode(0, m.Layout.GetGroup(m.Self))
	for {
		select {
		case <-m.known:
			if err := m.consumeNonce(); err != nil {
				m.Fail(m.DescribeStorageError(err))
				return false, err
			}
			return m.IsFirstProcess(), nil
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(probeInterval):
		}
		if peer != m.Self {
			probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
			// The handshake always fails, since this end has no identity to offer.
			_ = m.Transport.Probe(probeContext, peer)
			cancel()
		}
		peer = (peer + 1) % topology.NodeID(m.Layout.NodeCount())
	}
}
