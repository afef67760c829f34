package config

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/topology"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// EncodeAddresses returns the addresses of n as the cluster state holds them.
func (n Node) EncodeAddresses() *clusterv1.Node_Addresses {
	return &clusterv1.Node_Addresses{Peer: n.PeerAddress, Client: n.ClientAddress, Http: n.HTTPAddress}
}

// MergeState returns the nodes and settings in effect for node self, whose cluster file is c. It has the groups of
// state, and that of self. The state describes the other nodes, except for addresses in c that it has never had:
// those are an operator's edit, which must work while the state cannot be changed.
func (c *Cluster) MergeState(state *clusterv1.State, self topology.NodeID) *Cluster {
	merged, layout := *c, c.GetLayout()
	ownGroup := layout.GetGroup(self)
	merged.Nodes = c.newAbsentNodes(max(len(state.Groups), ownGroup+1))
	copy(merged.Nodes, c.Nodes)
	for id, group := range state.Groups {
		for region, stored := range group.Nodes {
			node := layout.GetNode(region, id)
			n := &merged.Nodes[node]
			isFormer := slices.ContainsFunc(stored.FormerAddresses, func(former *clusterv1.Node_Addresses) bool { return proto.Equal(former, n.EncodeAddresses()) })
			if node != self && (n.Name != stored.Name || isFormer) {
				n.Name = stored.Name
				n.setAddresses(stored.Addresses)
			}
			n.IsRemoved = group.Phase == clusterv1.Group_REMOVED && id != ownGroup
		}
	}
	return &merged
}

// AddressConflict is a node to which the cluster file and the cluster state give different peer addresses.
type AddressConflict struct {
	ID topology.NodeID
	// Preferred is that of MergeState.
	Preferred, Alternative Node
}

// ListAddressConflicts returns the conflicts of the nodes other than self. Neither c nor state shows which address is the later:
// a node may return to a former one, and state may never have had the one that it has replaced.
func (c *Cluster) ListAddressConflicts(state *clusterv1.State, self topology.NodeID) (conflicts []AddressConflict) {
	merged, layout := c.MergeState(state, self), c.GetLayout()
	for id, group := range state.Groups {
		for region, stored := range group.Nodes {
			node := layout.GetNode(region, id)
			if node == self || int(node) >= len(c.Nodes) || merged.Nodes[node].IsRemoved || c.Nodes[node].Name != stored.Name || c.Nodes[node].PeerAddress == stored.Addresses.GetPeer() {
				continue
			}
			conflict := AddressConflict{ID: node, Preferred: merged.Nodes[node], Alternative: c.Nodes[node]}
			if conflict.Preferred == conflict.Alternative {
				conflict.Alternative.setAddresses(stored.Addresses)
			}
			conflicts = append(conflicts, conflict)
		}
	}
	return conflicts
}

func (n *Node) setAddresses(addresses *clusterv1.Node_Addresses) {
	n.PeerAddress, n.ClientAddress, n.HTTPAddress = addresses.GetPeer(), addresses.GetClient(), addresses.GetHttp()
}

// newAbsentNodes returns the Nodes of a cluster file that omits each of groupCount groups.
func (c *Cluster) newAbsentNodes(groupCount int) (nodes []Node) {
	for group := range groupCount {
		for _, region := range c.Regions {
			nodes = append(nodes, Node{Region: region, Group: group})
		}
	}
	return nodes
}

// ListNodes returns Nodes without those of the groups that are omitted or removed.
func (c *Cluster) ListNodes() []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n Node) bool { return n.Name == "" || n.IsRemoved })
}

// ListGroups returns the IDs of the groups of ListNodes.
func (c *Cluster) ListGroups() (groups []int) {
	for _, n := range c.ListNodes() {
		groups = append(groups, n.Group)
	}
	return slices.Compact(groups)
}
