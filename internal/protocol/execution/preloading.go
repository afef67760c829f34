package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/state"
)

// Without the evaluator, a chain resolves at one network hop per attempt, and a stub cannot be described
// to it. So while the backlog drains, the oldest stubs are preloaded: their tasks are created before they
// can advance, and are shared.

const (
	// drainTimeout is how long the oldest unresolved slot may stand still before preloading ends.
	drainTimeout = time.Second
	// maxSearchedLinks bounds the search for a predecessor. A task that exceeds it is not shared, which costs one hop.
	maxSearchedLinks = 256
	// maxComparedKeys likewise bounds the keys that the searches of one task compare.
	maxComparedKeys = 64 * maxSearchedLinks
)

func (e *Executor) isDraining() bool { return e.context.Now-e.oldestSince < drainTimeout }

// mayPreload leaves the reserve of hasCapacity to the tasks that are not deferred.
func (e *Executor) mayPreload() bool {
	return e.isDraining() && e.accounts.deferredSize < e.accounts.getMaxBacklogSize()*5/4 && e.accounts.hasCapacity() && e.mayLoad()
}

// getPreloadedSlot returns the slot up to which tasks are exempt from unloading, or 0. Its limit on
// deferredSize exceeds that of mayPreload, so that the last stub's tasks do not cause the unloading of all.
func (e *Executor) getPreloadedSlot() state.Slot {
	if !e.isDraining() || e.accounts.deferredSize > e.accounts.getMaxBacklogSize()*11/8 {
		return 0
	}
	return e.eviction.stubs.loadedThrough
}

// advanceLoadedSlot raises stubs.loadedThrough and returns the oldest stub, or nil. The tasks that no
// stub precedes any longer become candidates for sharing.
func (e *Executor) advanceLoadedSlot() *task {
	stubs := &e.eviction.stubs
	if stubs.loadedThrough == stubs.lastSlot {
		return nil
	}
	for _, list := range [...]*slotList{&e.deferred, &e.slots} {
		for _, s := range list.getRange(stubs.loadedThrough, e.delivered) {
			for t := range s.listUnresolvedTasks() {
				if t.stub != nil {
					stubs.loadedThrough = s.slot - 1
					return t
				}
			}
			for t := range s.listUnresolvedTasks() {
				if t.missingCount > 0 || t.firstWaiter != nil {
					e.sharing.candidates.pushHandle(t.getHandle())
				}
			}
		}
	}
	stubs.loadedThrough = stubs.lastSlot
	return nil
}

// awaitsPreload reports whether a stub may still be ahead of t in one of its queues.
func (e *Executor) awaitsPreload(t *task) bool {
	stubs := &e.eviction.stubs
	return stubs.loadedThrough < min(t.Slot, stubs.lastSlot) && e.mayFollowStub(t)
}

// restoreLastWrites derives each queueLink.lastWrite of t from its queue, and reports whether it could.
// No stub may be ahead of t.
func (t *task) restoreLastWrites() bool {
	for i := range t.links {
		link := &t.links[i]
		link.lastWrite = taskHandle{}
		if !link.searchPreviousWrites(func(write *task) bool {
			link.lastWrite = write.getHandle()
			return true
		}) {
			return false
		}
	}
	return true
}

// restorePreviousUsers is restoreLastWrites for each localKey.previousUser.
func (t *task) restorePreviousUsers() bool {
	comparedCount := 0
	for i := range t.keys {
		key := &t.keys[i]
		if key.previousUser = (keyUser{}); key.entry == nil || key.entry.pinCount == 1 {
			continue
		}
		if !t.links[key.link].searchPreviousWrites(func(write *task) bool {
			index := slices.IndexFunc(write.keys, func(other localKey) bool { return other.entry == key.entry })
			if index >= 0 {
				key.previousUser = keyUser{write.getHandle(), index}
			}
			comparedCount += len(write.keys)
			return index >= 0 || comparedCount > maxComparedKeys
		}) || comparedCount > maxComparedKeys {
			return false
		}
	}
	return true
}

// searchPreviousWrites passes the writes ahead of link to accept, nearest first, until it returns true.
// It returns false if that would take more than maxSearchedLinks.
func (link *queueLink) searchPreviousWrites(accept func(write *task) bool) bool {
	for range maxSearchedLinks {
		if link = link.previous; link == nil || !link.readOnly && accept(link.task) {
			return true
		}
	}
	return false
}
