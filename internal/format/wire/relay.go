package wire

import (
	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/topology"
)

// MaxPathLength bounds the hops of a Path.
const MaxPathLength = 16

// Path lists the receiver of each hop, and so ends with the destination.
type Path []topology.NodeID

func (p *Path) code(c *coder) {
	codec.Length(&c.Coder, (*[]topology.NodeID)(p))
	c.Require(len(*p) > 0 && len(*p) <= MaxPathLength, "path length is out of range")
	for i := range *p {
		c.codeNode(&(*p)[i])
	}
}

// PathRequest lists the nodes that the sender reaches neither on the grid nor directly.
type PathRequest struct {
	Regions []uint8 // A bit set for each group that the sender knows.
}

func (*PathRequest) getKind() messageKind { return kindPathRequest }

func (m *PathRequest) code(c *coder) {
	codec.Bytes(&c.Coder, &m.Regions)
	c.Require(len(m.Regions) <= topology.MaxNodeCount, "group count is out of range")
}

// PathResponse answers a PathRequest for one node, with the sender's path to it.
type PathResponse struct{ Path Path }

func (*PathResponse) getKind() messageKind { return kindPathResponse }

func (m *PathResponse) code(c *coder) { m.Path.code(c) }

// Relay carries Forward along Path, which holds the remaining hops. The last hop is Forward alone.
type Relay struct {
	Path    Path
	Forward Forward
}

func (*Relay) getKind() messageKind { return kindRelay }

func (m *Relay) code(c *coder) {
	m.Path.code(c)
	m.Forward.code(c)
}
