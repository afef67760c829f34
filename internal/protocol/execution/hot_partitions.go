package execution

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// A partition is hot while its queue reaches hotQueueLength.
	hotQueueLength       = 16
	maxHotPartitionCount = 16
	hotPartitionWindow   = time.Second
)

// HotPartition is a partition with a long execution queue.
type HotPartition struct {
	Partition   string
	QueueLength int // Maximum during the last second or two.
}

// hotPartitions holds maximum queue lengths, for operators only.
type hotPartitions struct {
	current, previous map[string]int
	windowStart       time.Duration
}

func (h *hotPartitions) observeQueue(p *partition) {
	first := p.firstEntry
	for first != nil && first.space != state.DataSpace {
		first = first.next
	}
	if first == nil || topology.IsSystemKey(first.key) {
		return
	}
	if h.current == nil {
		h.current = map[string]int{}
	}
	name := topology.GetPartition(first.key)
	if length, known := h.current[name]; p.queueLength > length && (known || len(h.current) < maxHotPartitionCount) {
		h.current[strings.Clone(name)] = p.queueLength
	}
}

func (h *hotPartitions) rotateWindow(now time.Duration) {
	if now-h.windowStart >= hotPartitionWindow {
		h.current, h.previous, h.windowStart = nil, h.current, now
	}
}

// GetHotPartitions returns the recently hot partitions, longest queue first.
func (e *Executor) GetHotPartitions() []HotPartition {
	lengths := map[string]int{}
	maps.Copy(lengths, e.hot.previous)
	for name, length := range e.hot.current {
		lengths[name] = max(lengths[name], length)
	}
	var hot []HotPartition
	for name, length := range lengths {
		hot = append(hot, HotPartition{Partition: name, QueueLength: length})
	}
	slices.SortFunc(hot, func(a, b HotPartition) int {
		return cmp.Or(b.QueueLength-a.QueueLength, strings.Compare(a.Partition, b.Partition))
	})
	return hot
}
