package history

import (
	"fmt"

	"github.com/forestamp/forestamp/internal/txn"
)

// positionEntry is a call whose result has a position.
type positionEntry struct {
	hash uint64
	call uint32
}

// checkUniquePositions requires that no two transactions share a position. It follows mergeRequest.
func (c *checker) checkUniquePositions() error {
	bucketCount := getBucketCount(int64(len(c.positions)))
	entries := make([]bucketedItems[positionEntry], len(c.blocks))
	_ = c.runTasks(len(c.blocks), func(w *worker, blockIndex int) error {
		for call := c.firstCalls[blockIndex]; call < c.firstCalls[blockIndex+1]; call++ {
			if position := &c.positions[call]; !position.IsZero() && c.roles[call] != roleIgnored {
				w.positions.addItem(&positionEntry{getHash(position[:]), call}, getBucket(position[:], bucketCount))
			}
		}
		entries[blockIndex] = w.positions.takeItems(bucketCount)
		return nil
	})
	return c.runTasks(bucketCount, func(w *worker, bucket int) error {
		return w.positions.visitGroups(entries, bucket, func(e *positionEntry) uint64 { return e.hash }, func(group []*positionEntry) error {
			if first := group[0].call; len(group) > 1 && c.positions[first] == c.positions[group[1].call] {
				return c.newViolation(KindPosition, fmt.Sprintf("two transactions have the position %v", c.positions[first]), first, group[1].call)
			}
			return nil
		})
	})
}

// positionOrder requires that positions increase along every path of dependencies. Real time adds no
// such path, because the positions of transactions without a conflict need not agree with it.
type positionOrder struct {
	positions []txn.Position // By call.
	// latestCalls holds, by node, the call with the highest position among it and its transitive predecessors, or noNode.
	latestCalls []uint32
	// The first pair of calls that is out of order, if later is not noNode.
	earlier, later uint32
}

func newPositionOrder(positions []txn.Position, nodeCount int) *positionOrder {
	return &positionOrder{positions: positions, latestCalls: make([]uint32, nodeCount), later: noNode}
}

// addNode must follow the calls for all predecessors of node.
func (o *positionOrder) addNode(node uint32, predecessors []uint32) {
	latest := uint32(noNode)
	for _, predecessor := range predecessors {
		if call := o.latestCalls[predecessor]; latest == noNode || call != noNode && o.positions[call].Compare(o.positions[latest]) > 0 {
			latest = call
		}
	}
	if int(node) < len(o.positions) && !o.positions[node].IsZero() {
		if latest != noNode && o.later == noNode && o.positions[node].Compare(o.positions[latest]) <= 0 {
			o.earlier, o.later = latest, node
		}
		latest = node
	}
	o.latestCalls[node] = latest
}

// checkPositionOrder returns the violation that order has found, if any.
func (c *checker) checkPositionOrder(order *positionOrder) error {
	if order.later == noNode {
		return nil
	}
	message := fmt.Sprintf("the first transaction must precede the second, but their positions are %v and %v", c.positions[order.earlier], c.positions[order.later])
	return c.newViolation(KindPosition, message, order.earlier, order.later)
}
