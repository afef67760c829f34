package health

import (
	"math"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

// demand measures what the coordinators ask of this node's group.
type demand struct {
	senders []sender // By node.
	// load is the number of attempts received, which decays by a factor of e per wire.LoadMemory, as of updatedAt.
	load      float64
	updatedAt time.Duration
}

type sender struct {
	activeUntil time.Duration // The end of activeHold after its last batch.
	lastID      wire.AttemptID
}

// ObserveBatch reports that a batch of coordinator has arrived.
func (m *Monitor) ObserveBatch(coordinator topology.NodeID, batch *wire.Batch) {
	source := &m.demand.senders[coordinator]
	if batch.ID > source.lastID || m.context.Now >= source.activeUntil { // A batch comes on two routes.
		source.lastID, m.demand.load = batch.ID, m.demand.load+float64(batch.Count)
	}
	m.MarkActive()
	source.activeUntil = m.activeUntil
}

func (m *Monitor) countCoordinators() (count int) {
	for _, source := range m.demand.senders {
		if m.context.Now < source.activeUntil {
			count++
		}
	}
	return count
}

// updateLoad returns wire.GroupStatus.Load.
func (d *demand) updateLoad(now time.Duration) int64 {
	d.load, d.updatedAt = d.load*math.Exp(-float64(now-d.updatedAt)/float64(wire.LoadMemory)), now
	return int64(d.load)
}
