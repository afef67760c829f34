package storage

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const storeDirectoryName = "store"

// Store holds the entries and slot records. Its methods are safe for concurrent use.
type Store struct {
	disk      *guardedFS
	directory string // The data directory.
	inventory *inventory
	options   Options

	readCount, stateReadCount atomic.Int64
	snapshotLimiter           *rate.Limiter
	receiveMutex              sync.Mutex                       // Guards the incoming directory.
	transfer                  atomic.Pointer[snapshotTransfer] // Describes the last snapshot that was requested, until it is installed or removed.

	redundantSlot, discardedSlot atomic.Uint64 // The latter is 0 unless the store is discarded.
	isDiscarding                 atomic.Bool   // DiscardStore is closing the engine.

	// mutex is held exclusively to close or replace the engine.
	mutex  sync.RWMutex
	engine atomic.Pointer[engine]
	closed bool
}

func openStore(disk *guardedFS, directory string, inventory *inventory, options Options) (*Store, error) {
	s := &Store{
		disk: disk, directory: directory, inventory: inventory, options: options,
		snapshotLimiter: rate.NewLimiter(rate.Limit(options.SnapshotBytesPerSecond), snapshotChunkBytes),
	}
	if err := s.openEngine(); err != nil {
		return nil, err
	}
	disk.shouldCancelWait.Store(new(s.delaysDiscard))
	return s, disk.recordFailure(s.recoverIncoming())
}

func (s *Store) openEngine() error {
	if err := s.finishInstallation(); err != nil {
		return err
	}
	discardedSlot, err := s.disk.readDiscardedSlot(s.disk.PathJoin(s.directory, storeDirectoryName))
	if err := cmp.Or(err, s.inventory.recordDurableState(state.Slot(discardedSlot), 0)); err != nil {
		return err
	}
	e, err := openEngine(s.disk, s.disk.PathJoin(s.directory, storeDirectoryName), s.inventory, s.options)
	if err != nil {
		return err
	}
	if err := s.inventory.createStoreMarker(storeDirectoryName); err != nil {
		return errors.Join(err, e.close())
	}
	if e.applied.HasSkippedSlots {
		discardedSlot = e.appliedSlot.Load()
	}
	s.engine.Store(e)
	s.discardedSlot.Store(discardedSlot)
	s.closed = false
	return nil
}

// useEngine is useOpenEngine for a store that must not be discarded.
func (s *Store) useEngine(operation func(*engine) error) error {
	return s.useOpenEngine(func(e *engine) error {
		if s.IsDiscarded() {
			return errStoreDiscarded
		}
		return operation(e)
	})
}

// useOpenEngine keeps the engine open while operation runs.
func (s *Store) useOpenEngine(operation func(*engine) error) error {
	if err := s.disk.getFailure(); err != nil {
		return err
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.closed {
		return errClosed
	}
	return operation(s.engine.Load())
}

// GetAppliedSlot returns the slot of the last batch. After Open and InstallSnapshot it is durable.
func (s *Store) GetAppliedSlot() state.Slot {
	return state.Slot(max(s.discardedSlot.Load(), s.engine.Load().appliedSlot.Load()))
}

// GetDurableSlot returns a slot that the store would recover to at least.
func (s *Store) GetDurableSlot() state.Slot {
	return state.Slot(max(s.discardedSlot.Load(), s.engine.Load().durableSlot.Load()))
}

// Read fills in batch. The prefix of each range must contain a hash tag.
func (s *Store) Read(batch *state.ReadBatch) error {
	for i := range batch.Ranges {
		if _, tagged := topology.GetHashTag(batch.Ranges[i].Prefix); !tagged {
			return fmt.Errorf("range %d has the prefix %q, which contains no hash tag", i, batch.Ranges[i].Prefix)
		}
	}
	return s.useEngine(func(e *engine) error {
		if isDeferredRead(batch) {
			var err error
			for i := 0; i < len(batch.Entries) && err == nil; i++ {
				err = e.readDeferredEntry(&batch.Entries[i])
			}
			return s.disk.recordFailure(err)
		}
		missCount, err := e.readEntries(batch.Entries)
		s.readCount.Add(int64(len(batch.Entries)))
		s.stateReadCount.Add(int64(missCount))
		for i := 0; i < len(batch.Ranges) && err == nil; i++ {
			err = e.readRange(&batch.Ranges[i])
		}
		return s.disk.recordFailure(err)
	})
}

// ReadEvidence fills in entries with what the files hold. Unlike Read, it accepts a discarded store.
func (s *Store) ReadEvidence(entries []state.Entry) error {
	return s.useOpenEngine(func(e *engine) error {
		_, err := e.readEntries(entries)
		return s.disk.recordFailure(err)
	})
}

// ReadCached fills in batch from memory and reports whether that was possible.
// If not, the caller passes batch to Read. It never waits for the disk.
func (s *Store) ReadCached(batch *state.ReadBatch) bool {
	if len(batch.Ranges) > 0 || isDeferredRead(batch) || !s.mutex.TryRLock() {
		return false
	}
	defer s.mutex.RUnlock()
	if s.closed || s.IsDiscarded() {
		return false
	}
	if _, isComplete := s.engine.Load().memory.readEntries(batch.Entries, newValueCopier(len(batch.Entries)), inlineLookup); !isComplete {
		return false
	}
	s.readCount.Add(int64(len(batch.Entries)))
	return true
}

// Prefetch loads the DataSpace keys into the cache, so that ReadCached is likely
// to find them or their absence. It retains none of the strings.
func (s *Store) Prefetch(keys []string) error {
	return s.useEngine(func(e *engine) error {
		misses := e.memory.findMisses(keys)
		s.stateReadCount.Add(int64(len(misses)))
		return s.disk.recordFailure(e.readMisses(misses, nil))
	})
}

// Apply makes batch visible and retains none of its memory. If batch.Cut is set
// it returns a View as of the batch, which the caller must close; otherwise nil.
func (s *Store) Apply(batch *state.WriteBatch) (*View, error) {
	var view *View
	err := s.useEngine(func(e *engine) error {
		if batch.Cut {
			view = &View{store: s, engine: e}
		}
		return s.disk.recordFailure(e.applyBatch(batch, view))
	})
	if err != nil {
		return nil, err
	}
	return view, nil
}

// Flush returns when every applied batch is durable.
func (s *Store) Flush() error {
	if s.IsDiscarded() {
		return nil
	}
	return s.useEngine((*engine).flushBatches)
}

// ReadRecords fills in read.
func (s *Store) ReadRecords(read *state.RecordRead) error {
	if read.Compacted = s.IsDiscarded(); read.Compacted {
		return nil
	}
	return s.useEngine(func(e *engine) error {
		err := e.records.readRecords(read)
		if err == nil && !read.Compacted {
			err = e.addDeferred(read)
		}
		return s.disk.recordFailure(err)
	})
}

// ReadPendingAttempts returns the DeferredSpace entries whose Version is DeferredPending, in key order.
// Any of them may be a result of wire.OmitSteps.
func (s *Store) ReadPendingAttempts() (pending []state.Entry, err error) {
	if s.IsDiscarded() {
		return nil, nil
	}
	err = s.useEngine(func(e *engine) (err error) {
		pending, err = e.readPendingAttempts()
		return s.disk.recordFailure(err)
	})
	return pending, err
}

func (s *Store) close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closeEngine()
}

func (s *Store) closeEngine() error {
	if s.closed {
		return nil
	}
	s.closed = true
	return s.engine.Load().close()
}
