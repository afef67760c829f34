package wire

import (
	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/topology"
)

// extent is the smallest layout in which a receiver can use a message. Nodes may differ in the groups that they
// know, so decoding depends on no layout: it checks only the limits of every layout, and records the extent.
type extent struct{ groupCount, nodeCount, regionCount int }

// codeGroup codes a group that the receiver must know.
func (c *coder) codeGroup(group *int) {
	c.codeOptionalGroup(group)
	c.extent.groupCount = max(c.extent.groupCount, *group+1)
}

// codeOptionalGroup codes a group that the receiver ignores unless it knows it.
func (c *coder) codeOptionalGroup(group *int) {
	codec.Uvarint(&c.Coder, group)
	c.Require(*group < topology.MaxNodeCount, "group is out of range")
}

// codeNode codes a node that the receiver must know.
func (c *coder) codeNode(node *topology.NodeID) {
	codec.Uvarint(&c.Coder, node)
	c.Require(*node < topology.MaxNodeCount, "node is out of range")
	c.extent.nodeCount = max(c.extent.nodeCount, int(*node)+1)
}

func (c *coder) requireRegionCount(count int) {
	c.Require(0 <= count && count <= topology.MaxRegionCount, "region is out of range")
	c.extent.regionCount = max(c.extent.regionCount, count)
}
