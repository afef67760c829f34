package lsm

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/background"
)

// openPebble is pebble.Open without compactions, which it would wait for and which need space.
func openPebble(directory string, options *pebble.Options) (*pebble.DB, *compactionScheduler, error) {
	scheduler := &compactionScheduler{changed: make(chan struct{}, 1), unregistered: make(chan struct{})}
	options = options.Clone()
	options.Experimental.CompactionScheduler = scheduler
	database, err := pebble.Open(directory, options)
	if err == nil {
		scheduler.granter.Go(scheduler.grantCompactions)
	}
	return database, scheduler, err
}

// compactionScheduler permits as many compactions as Pebble's default does, but only while grantCompactions runs.
type compactionScheduler struct {
	database              pebble.DBForCompaction
	runningCount          atomic.Int64
	changed, unregistered chan struct{}
	granter               sync.WaitGroup
	manual                manualCompactions
}

func (s *compactionScheduler) grantCompactions() {
	for {
		select {
		case <-s.unregistered:
			return
		case <-s.changed:
		}
		for s.runningCount.Load() < int64(s.database.GetAllowedWithoutPermission()) {
			if !s.grantCompaction() {
				break
			}
			s.runningCount.Add(1)
			s.manual.abortRequests()
		}
	}
}

// grantCompaction reports whether a compaction has started.
func (s *compactionScheduler) grantCompaction() bool {
	isWaiting, waiting := s.database.GetWaitingCompaction()
	if waiting.Priority != manualCompactionPriority {
		return isWaiting && s.database.Schedule(s)
	}
	hasStarted := s.database.Schedule(manualGrant{s})
	if hasStarted {
		s.manual.runningCount.Add(1)
	}
	return hasStarted
}

func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

func (s *compactionScheduler) Unregister() {
	close(s.unregistered)
	s.granter.Wait()
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	background.SendSignal(s.changed)
	return false, nil
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { background.SendSignal(s.changed) }

func (s *compactionScheduler) Done() {
	s.runningCount.Add(-1)
	background.SendSignal(s.changed)
}

func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
