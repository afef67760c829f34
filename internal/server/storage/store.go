package storage

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/inventory"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// Store holds the entries and slot records. Its methods are safe for concurrent use.
type Store struct {
	disk      *disk.FS
	directory string // The data directory.
	inventory *inventory.Inventory
	options   Options

	readCount, stateReadCount atomic.Int64
	snapshotFlow, hashFlow    *pacing.Flow
	receiveMutex              sync.Mutex // Guards the receiver.
	receiver                  *snapshot.Receiver

	redundantSlot, discardedSlot atomic.Uint64 // The latter is 0 unless the store is discarded.
	isConfirmed                  atomic.Bool   // See CheckIsConfirmed.
	isDiscarding                 atomic.Bool   // DiscardStore is closing the engine.

	// mutex is held exclusively to close or replace the engine.
	mutex  sync.RWMutex
	engine atomic.Pointer[engine]
	closed bool
}

func openStore(disk *disk.FS, directory string, inventory *inventory.Inventory, options Options) (*Store, error) {
	s := &Store{
		disk: disk, directory: directory, inventory: inventory, options: options,
		snapshotFlow: disk.Pacer.NewFlow(pacing.GetBounds(float64(options.SnapshotBytesPerSecond))),
		hashFlow:     disk.Pacer.NewFlow(pacing.GetBounds(float64(options.SnapshotBytesPerSecond))),
	}
	s.receiver = s.createReceiver()
	if err := s.openEngine(); err != nil {
		return nil, err
	}
	disk.SetWaitCancellation(s.delaysDiscard)
	return s, disk.RecordFailure(s.receiver.RecoverIncoming(s.GetAppliedSlot()))
}

func (s *Store) openEngine() error {
	if err := s.finishInstallation(); err != nil {
		return err
	}
	discardedSlot, err := s.disk.ReadDiscardedSlot(s.disk.PathJoin(s.directory, disk.StoreDirectoryName))
	if err := cmp.Or(err, s.inventory.RecordDurableState(state.Slot(discardedSlot), 0)); err != nil {
		return err
	}
	e, err := openEngine(s.disk, s.disk.PathJoin(s.directory, disk.StoreDirectoryName), s.inventory, s.options)
	if err != nil {
		return err
	}
	if err := s.inventory.CreateStoreMarker(disk.StoreDirectoryName); err != nil {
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
	if err := s.disk.GetFailure(); err != nil {
		return err
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.closed {
		return disk.ErrClosed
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
			return s.disk.RecordFailure(err)
		}
		missCount, err := e.readEntries(batch.Entries)
		s.readCount.Add(int64(len(batch.Entries)))
		s.stateReadCount.Add(int64(missCount))
		for i := 0; i < len(batch.Ranges) && err == nil; i++ {
			err = e.readRange(&batch.Ranges[i])
		}
		return s.disk.RecordFailure(err)
	})
}

// ReadEvidence fills in entries with what the files hold. Unlike Read, it accepts a discarded store.
func (s *Store) ReadEvidence(entries []state.Entry) error {
	return s.useOpenEngine(func(e *engine) error {
		_, err := e.readEntries(entries)
		return s.disk.RecordFailure(err)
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
	if _, isComplete := s.engine.Load().memory.ReadEntries(batch.Entries, cache.NewValueCopier(len(batch.Entries)), cache.InlineLookup); !isComplete || s.disk.GetFailure() != nil {
		return false
	}
	s.readCount.Add(int64(len(batch.Entries)))
	return true
}

// Prefetch loads the DataSpace keys into the cache, so that ReadCached is likely
// to find them or their absence. It retains none of the strings.
func (s *Store) Prefetch(keys []string) error {
	return s.useEngine(func(e *engine) error {
		misses := e.memory.FindMisses(keys)
		s.stateReadCount.Add(int64(len(misses)))
		return s.disk.RecordFailure(e.readMisses(misses, nil))
	})
}

// GetUncachedReadCount returns the number of keys that Read and Prefetch have not found in memory.
func (s *Store) GetUncachedReadCount() int64 { return s.stateReadCount.Load() }

// Apply makes batch visible and retains none of its memory. If batch.Cut is set
// it returns a View as of the batch, which the caller must close; otherwise nil.
func (s *Store) Apply(batch *state.WriteBatch) (*View, error) {
	var view *View
	err := s.useEngine(func(e *engine) error {
		if batch.Cut {
			view = &View{store: s, engine: e}
		}
		return s.disk.RecordFailure(e.applyBatch(batch, view))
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
		err := e.records.ReadRecords(read)
		if err == nil && !read.Compacted {
			err = e.addDeferred(read)
		}
		return s.disk.RecordFailure(err)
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
		return s.disk.RecordFailure(err)
	})
	return pending, err
}

// GetEffectSum returns that of the last batch, or the zero value for a discarded store.
func (s *Store) GetEffectSum() (state.EffectSum, error) {
	if s.IsDiscarded() {
		return state.EffectSum{}, nil
	}
	applied, err := s.getAppliedMetadata()
	return applied.EffectSum, err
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
