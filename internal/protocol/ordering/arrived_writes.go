package ordering

import (
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// arrivedWritesHold is how long after a bound request of its region a replica lists the writes that arrive.
const arrivedWritesHold = time.Minute

// arrivedWrites collects protocol.ArrivedWrites.
type arrivedWrites struct {
	until  time.Duration
	writes []protocol.ArrivedWrite
	memory arena.Arena[protocol.ArrivedWrite]
}

func (a *arrivedWrites) addProgram(program *txn.Program, slot state.Slot, now time.Duration) {
	for i := 0; now < a.until && !program.ReadOnly && i < len(program.Keys); i++ {
		if program.IsLocal(i) {
			a.writes = append(a.writes, protocol.ArrivedWrite{Partition: topology.HashPartition(program.Keys[i].Key), Slot: slot})
		}
	}
}

func (r *Replica) emitArrivedWrites() {
	if a := &r.arrivedWrites; len(a.writes) > 0 {
		r.context.PostLazily(protocol.RoleExecution, protocol.ArrivedWrites(a.memory.Take(&a.writes)))
	}
}
