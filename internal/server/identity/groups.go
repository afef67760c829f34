package identity

import (
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/topology"
)

// GetInitialLayout returns the layout of init. The node must have an identity.
func (m *Manager) GetInitialLayout() topology.Layout {
	identity := m.identity.Load()
	return topology.Layout{RegionCount: len(identity.Regions), GroupCount: int(identity.GroupCount), ShardCount: int(identity.ShardCount)}
}

// AddNonces appends the nonces of the groups that state has added to the identity which this node offers its peers.
// A new group is thereby trusted exactly as one of init. They need no write, because the state holds them.
func (m *Manager) AddNonces(state *cluster.State) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.identity.Load().Identity
	if knownCount := len(current.Nonces) / len(current.Regions); knownCount < len(state.Groups) {
		extended := proto.CloneOf(current)
		for _, group := range state.Groups[knownCount:] {
			for _, node := range group.Nodes {
				extended.Nonces = append(extended.Nonces, node.Nonce)
			}
		}
		_ = m.publishIdentity(extended) // The encoding of current has succeeded.
	}
}
