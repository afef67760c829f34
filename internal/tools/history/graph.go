package history

import "slices"

// graph lists the predecessors of each node.
type graph struct {
	offsets      []uint64
	predecessors []uint32
}

func (g *graph) getPredecessors(node uint32) []uint32 {
	return g.predecessors[g.offsets[node]:g.offsets[node+1]]
}

// buildGraph consumes the edges of the earlier steps.
func (c *checker) buildGraph(a *attribution) *graph {
	callCount := uint32(len(c.roles))
	resolveNode := func(node uint32) uint32 {
		if node >= callCount {
			if call, ok := a.aliases[node]; ok {
				return call
			}
		}
		return node
	}
	lists := [][]edge{slices.DeleteFunc(a.edges, func(e edge) bool { return e.to == noNode })}
	for i := range c.outputs {
		lists = append(lists, c.outputs[i].edges)
		c.outputs[i].edges = nil
	}
	g := &graph{offsets: make([]uint64, uint64(c.nodeCount.Load())+1)}
	for _, edges := range lists {
		for i, e := range edges {
			if edges[i] = (edge{resolveNode(e.from), resolveNode(e.to)}); edges[i].from != edges[i].to {
				g.offsets[edges[i].to]++
			}
		}
	}
	for i := 1; i < len(g.offsets); i++ {
		g.offsets[i] += g.offsets[i-1]
	}
	g.predecessors = make([]uint32, g.offsets[len(g.offsets)-1])
	for _, edges := range lists {
		for _, e := range edges {
			if e.from != e.to {
				g.offsets[e.to]--
				g.predecessors[g.offsets[e.to]] = e.from
			}
		}
	}
	return g
}

// checkGraph gives each node the earliest instant at which it can take effect:
// the latest start among itself and its transitive predecessors. If the graph is
// acyclic and no call's instant is after its end, those instants are a
// linearization. Real-time order therefore needs no edges.
func (c *checker) checkGraph(a *attribution) error {
	const (
		unvisited = iota
		onStack
		finished
	)
	type frame struct{ node, nextIndex uint32 }
	g := c.buildGraph(a)
	callCount := uint32(len(c.roles))
	marks, instants := make([]uint8, len(g.offsets)-1), make([]int64, len(g.offsets)-1)
	order := newPositionOrder(c.positions, len(marks))
	var stack []frame
	pushNode := func(node uint32) {
		marks[node], instants[node] = onStack, minTime
		if node < callCount {
			instants[node] = c.starts[node]
		}
		stack = append(stack, frame{node: node})
	}
	for root := range callCount {
		if marks[root] == unvisited && c.roles[root] != roleIgnored {
			pushNode(root)
		}
		for len(stack) > 0 {
			top := &stack[len(stack)-1]
			node := top.node
			predecessors := g.getPredecessors(node)
			if int(top.nextIndex) == len(predecessors) {
				if node < callCount && instants[node] > c.ends[node] {
					startsLater := func(other uint32) bool { return other < callCount && c.starts[other] > c.ends[node] }
					return c.newCycleViolation(g.findPath(node, startsLater))
				}
				if c.isSnapshotRead(node) {
					instants[node] = minTime
				}
				order.addNode(node, predecessors)
				marks[node], stack = finished, stack[:len(stack)-1]
				continue
			}
			switch predecessor := predecessors[top.nextIndex]; marks[predecessor] {
			case unvisited:
				pushNode(predecessor)
			case onStack:
				return c.newCycleViolation(g.findPath(node, func(other uint32) bool { return other == node }))
			default:
				instants[node] = max(instants[node], instants[predecessor])
				top.nextIndex++
			}
		}
	}
	return c.checkPositionOrder(order)
}

// findPath returns a shortest nonempty path that ends at last and begins at a
// node that satisfies isFirst. One must exist.
func (g *graph) findPath(last uint32, isFirst func(node uint32) bool) []uint32 {
	successors := make(map[uint32]uint32)
	for queue := []uint32{last}; ; queue = queue[1:] {
		for _, node := range g.getPredecessors(queue[0]) {
			if isFirst(node) {
				path := []uint32{node}
				for node = queue[0]; node != last; node = successors[node] {
					path = append(path, node)
				}
				return append(path, last)
			}
			if _, isVisited := successors[node]; !isVisited {
				successors[node] = queue[0]
				queue = append(queue, node)
			}
		}
	}
}
