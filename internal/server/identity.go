package server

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
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	probeInterval = 200 * time.Millisecond
	probeTimeout  = 2 * time.Second
)

var errPeerUninitialized = errors.New("the peer has no cluster identity yet")

// membership is the node's knowledge of its cluster. An empty log is trusted
// only for the process that init itself found empty, and the nonce identifies
// that process: any later one may have lost votes together with its disk.
type membership struct {
	nonce            uint64
	isNonceInherited bool       // From an earlier process on this data directory.
	mutex            sync.Mutex // Serializes adoption.
	identity         atomic.Pointer[encodedIdentity]
	known            chan struct{} // Closed when identity is set.

	contacted []bool // By NodeID: the node's identity is merged into this one. Guarded by mutex.
	// isCurrent is set once that holds for a majority of some group. One of those
	// replicas has lost no write, so identity then lacks no expired request and no restore.
	isCurrent atomic.Bool
}

type encodedIdentity struct {
	*adminv1.Identity
	data []byte
}

// loadIdentity reads the stored identity, if any, and checks it against the cluster file.
func (s *Server) loadIdentity() error {
	s.membership.nonce, s.membership.known = rand.Uint64(), make(chan struct{})
	s.callBarrier.startedAt = s.clock.GetMonotonic()
	s.membership.contacted = make([]bool, s.layout.NodeCount())
	s.recordContact(s.self)
	if err := s.loadNonce(); err != nil {
		return s.describeStorageError(err)
	}
	data, err := s.storage.ReadIdentity()
	if err != nil {
		return s.describeStorageError(err)
	}
	if data == nil {
		return s.requireEmptyStorage()
	}
	stored, err := decodeStoredIdentity(data, s.cluster.Load(), s.self)
	if err != nil {
		return fmt.Errorf("data directory %s: %w", s.options.DataDirectory, err)
	}
	return s.publishIdentity(stored.Identity)
}

// decodeStoredIdentity parses the identity file's contents and checks them against the cluster file.
func decodeStoredIdentity(data []byte, cluster *config.Cluster, self topology.NodeID) (*adminv1.StoredIdentity, error) {
	stored := &adminv1.StoredIdentity{}
	if err := proto.Unmarshal(data, stored); err != nil {
		return nil, fmt.Errorf("decode cluster identity: %w", err)
	}
	return stored, checkStoredIdentity(stored, cluster, self)
}

// requireEmptyStorage keeps data of unknown origin out of any cluster.
func (s *Server) requireEmptyStorage() error {
	chunks, err := s.storage.Log.ReadChunks()
	if err == nil && (len(chunks) > 0 || s.storage.Store.GetAppliedSlot() > 0) {
		err = errors.New("the data directory holds data but no cluster identity")
	}
	if err != nil {
		return s.describeStorageError(err)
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

func (s *Server) bindIdentity(identity *adminv1.Identity) *adminv1.StoredIdentity {
	return &adminv1.StoredIdentity{Identity: identity, NodeName: s.getName(s.self), NodeId: uint32(s.self)}
}

func (s *Server) publishIdentity(identity *adminv1.Identity) error {
	data, err := proto.Marshal(identity)
	if err != nil {
		return err
	}
	if s.membership.identity.Swap(&encodedIdentity{identity, data}) == nil {
		close(s.membership.known)
	}
	return nil
}

// getClusterID returns the cluster ID, or "" if the node has none.
func (s *Server) getClusterID() string {
	if identity := s.membership.identity.Load(); identity != nil {
		return identity.ClusterId
	}
	return ""
}

func (s *Server) getEncodedIdentity() []byte {
	if identity := s.membership.identity.Load(); identity != nil {
		return identity.data
	}
	return nil
}

// PrepareInit implements admin.Backend.
func (s *Server) PrepareInit(proposal *adminv1.StoredIdentity) (uint64, error) {
	s.membership.mutex.Lock()
	defer s.membership.mutex.Unlock()
	if id := s.getClusterID(); id != "" {
		return 0, fmt.Errorf("already belongs to cluster %s", id)
	}
	if err := checkStoredIdentity(proposal, s.cluster.Load(), s.self); err != nil {
		return 0, err
	}
	return s.membership.nonce, s.storeNonce()
}

// AdoptIdentity implements admin.Backend.
func (s *Server) AdoptIdentity(identity *adminv1.Identity) error {
	s.membership.mutex.Lock()
	defer s.membership.mutex.Unlock()
	if s.getClusterID() != "" {
		return s.mergeIdentity(identity)
	}
	if err := admin.CheckIdentity(identity, s.cluster.Load()); err != nil {
		return err
	}
	if err := s.storeIdentity(identity); err != nil {
		return err
	}
	s.logger.Info("joined cluster", "cluster_id", identity.ClusterId)
	return nil
}

func (s *Server) storeIdentity(identity *adminv1.Identity) error {
	data, err := proto.Marshal(s.bindIdentity(identity))
	if err != nil {
		return err
	}
	if err := s.storage.WriteIdentity(data); err != nil {
		s.fail(s.describeStorageError(err))
		return err
	}
	return s.publishIdentity(identity)
}

// GetExpiredRequests implements admin.Backend.
func (s *Server) GetExpiredRequests() *adminv1.RequestSet {
	if identity := s.membership.identity.Load(); identity != nil {
		return identity.ExpiredRequests
	}
	return nil
}

// ExpireRequests implements admin.Backend.
func (s *Server) ExpireRequests(clusterID string, requests *adminv1.RequestSet) error {
	s.membership.mutex.Lock()
	defer s.membership.mutex.Unlock()
	return s.mergeIdentity(&adminv1.Identity{ClusterId: clusterID, ExpiredRequests: requests})
}

// mergeIdentity durably merges the mutable fields of other. The caller holds membership.mutex.
func (s *Server) mergeIdentity(other *adminv1.Identity) error {
	if id := s.getClusterID(); id == "" || other.GetClusterId() != id {
		return fmt.Errorf("cluster ID %q differs from %s, the cluster of node %s", other.GetClusterId(), cmp.Or(id, "none"), s.getName(s.self))
	}
	if err := admin.CheckRequestSet(other.ExpiredRequests); err != nil {
		return err
	}
	current := s.membership.identity.Load().Identity
	merged := proto.CloneOf(current)
	if merged.Restore = admin.MergeRestores(current.Restore, other.Restore); other.ExpiredRequests != nil {
		merged.ExpiredRequests = admin.MergeRequestSets(current.ExpiredRequests, other.ExpiredRequests)
	}
	if proto.Equal(merged, current) {
		return nil
	}
	return s.storeIdentity(merged)
}

// recordContact notes that the identity of peer is merged into this node's.
func (s *Server) recordContact(peer topology.NodeID) {
	if s.membership.isCurrent.Load() {
		return
	}
	s.membership.mutex.Lock()
	defer s.membership.mutex.Unlock()
	s.membership.contacted[peer] = true
	contactCount := 0
	for region := range s.layout.RegionCount {
		if s.membership.contacted[s.layout.GetNode(region, s.layout.GetGroup(peer))] {
			contactCount++
		}
	}
	if contactCount > s.layout.RegionCount/2 {
		s.membership.isCurrent.Store(true)
	}
}

// checkPeerIdentity accepts the handshake of a peer of the same cluster. A node
// without an identity adopts the peer's, and any other merges it.
func (s *Server) checkPeerIdentity(peer topology.NodeID, data []byte) error {
	if len(data) == 0 {
		return errPeerUninitialized
	}
	if !bytes.Equal(data, s.getEncodedIdentity()) {
		identity := &adminv1.Identity{}
		err := proto.Unmarshal(data, identity)
		if err == nil {
			err = s.AdoptIdentity(identity)
		}
		if err != nil {
			s.warnAboutPeer(peer, "refused a peer of another cluster", err)
			return err
		}
	}
	s.recordContact(peer)
	return nil
}

// isFirstProcess reports whether this process took part in init. The node must have an identity.
func (s *Server) isFirstProcess() bool {
	return !s.membership.isNonceInherited && s.membership.identity.Load().Nonces[s.self] == s.membership.nonce
}

// waitForIdentity asks the peers in turn, this node's group first, until the
// node has an identity from them or from init. It returns whether the log is
// trusted, which means that this process took part in init.
func (s *Server) waitForIdentity(ctx context.Context) (trusted bool, err error) {
	if s.getClusterID() == "" {
		s.logger.Info("data directory is empty; waiting for `forestamp init` or for a peer that knows the cluster")
	}
	peer := s.layout.GetNode(0, s.layout.GetGroup(s.self))
	for {
		select {
		case <-s.membership.known:
			if err := s.consumeNonce(); err != nil {
				s.fail(s.describeStorageError(err))
				return false, err
			}
			return s.isFirstProcess(), nil
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(probeInterval):
		}
		if peer != s.self {
			probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
			// The handshake always fails, since this end has no identity to offer.
			_ = s.transport.Probe(probeContext, peer)
			cancel()
		}
		peer = (peer + 1) % topology.NodeID(s.layout.NodeCount())
	}
}
