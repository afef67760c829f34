package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// Local reads share the disk with the attempts, so a window bounds their outstanding loads. It halves while loads are slow.
// The excess then waits in a queue of its own, which refuses reads once one has waited in vain.

const (
	// A load costs 1 for each key, and for each loadUnitBytes that it is known or allowed to return.
	loadUnitBytes                = 32 << 10
	minLoadWindow, maxLoadWindow = 32, 512
	// maxLocalBatchKeys keeps values of tens of KB within state.MaxOptionalBytes.
	maxLocalBatchKeys  = 32
	maxLocalRangeReads = protocol.MaxRangeReads / 4
	// An attempt prefetches its keys while its slot is decided, so a delay of the disk up to maxLocalLoadDelay costs it nothing.
	maxLocalLoadDelay, maxAttemptLoadDelay = 60 * time.Millisecond, 30 * time.Millisecond
	// A read waits maxLoadWait for the window. For overloadHold after a refusal, it waits only overloadedLoadWait.
	maxLoadWait, overloadedLoadWait = 500 * time.Millisecond, 20 * time.Millisecond
	overloadHold                    = 300 * time.Millisecond
)

type localLoads struct {
	// continued holds the reads that have had a load, which precede those in fresh.
	continued, fresh []*localRead
	outstanding      []*localLoad
	next             *localLoad
	cost, rangeCount int // Of outstanding and next.
	// The window is maxLoadWindow minus windowDeficit.
	windowDeficit             int
	shrunkAt, overloadedUntil time.Duration
}

// localLoad is a ReadBatch of local reads.
type localLoad struct {
	batch    state.ReadBatch
	targets  []localTarget // Parallel to batch.Entries, or else to batch.Ranges.
	cost     int
	postedAt time.Duration
}

type localTarget struct {
	read  *localRead
	index int // Of its keys.
}

// measureReads returns the bytes that the known keys and scans of r have read, and those among them that are only in the store.
func (r *localRead) measureReads() (readBytes, omittedBytes int) {
	for i := range r.keys {
		if key := &r.keys[i]; key.Need != txn.NeedVersion {
			readBytes, omittedBytes = readBytes+len(r.states[i].Value)+int(key.omittedBytes), omittedBytes+int(key.omittedBytes)
		}
	}
	for i := range r.scans[:r.scannedCount] {
		readBytes += r.scans[i].result.GetSize()
	}
	return readBytes, omittedBytes
}

// getLoadCost returns the cost of the next load of r, or 0 if it needs none.
func (r *localRead) getLoadCost() (cost int) {
	for i := range r.keys {
		if !r.keys[i].isKnown {
			cost += 1 + int(r.keys[i].omittedBytes)/loadUnitBytes
		}
	}
	if cost == 0 && r.scannedCount < len(r.scans) {
		return txn.MaxScanBytes / loadUnitBytes
	}
	return cost
}

// advanceLocalRead queues the next load of r, or answers it.
func (e *Executor) advanceLocalRead(r *localRead) {
	loads := &e.localReads.loads
	if !slices.ContainsFunc(r.keys, func(key localReadKey) bool { return !key.isKnown }) {
		readBytes, omittedBytes := r.measureReads()
		if readBytes > txn.MaxReadBytes || r.program.ExceedsAllowance(readBytes) || omittedBytes == 0 && r.scannedCount == len(r.scans) {
			e.reportLocalRead(r, omittedBytes)
			return
		}
		for i := range r.keys {
			r.keys[i].isKnown = r.keys[i].omittedBytes == 0 || r.keys[i].Need == txn.NeedVersion
		}
	}
	if r.queuedAt = e.context.Now; r.hasLoaded {
		loads.continued = append(loads.continued, r)
	} else {
		loads.fresh = append(loads.fresh, r)
	}
}

func (e *Executor) startLocalLoads() {
	loads := &e.localReads.loads
	if e.serveLoadQueue(&loads.continued); len(loads.continued) == 0 {
		e.serveLoadQueue(&loads.fresh)
	}
	e.postLocalLoad()
	for now := e.context.Now; len(loads.fresh) > 0; loads.fresh[0], loads.fresh = nil, loads.fresh[1:] {
		deadline := loads.fresh[0].queuedAt + maxLoadWait
		if now < loads.overloadedUntil {
			deadline = loads.fresh[0].queuedAt + overloadedLoadWait
		}
		if now < deadline {
			e.context.WakeAt(deadline)
			break
		}
		loads.overloadedUntil = now + overloadHold
		e.finishLocalRead(loads.fresh[0], &wire.ReadAnswer{Status: wire.ReadOverloaded})
	}
}

func (e *Executor) serveLoadQueue(queue *[]*localRead) {
	loads, c := &e.localReads.loads, e.context
	for ; len(*queue) > 0; (*queue)[0], *queue = nil, (*queue)[1:] {
		r := (*queue)[0]
		cost, isScan := r.getLoadCost(), !slices.ContainsFunc(r.keys, func(key localReadKey) bool { return !key.isKnown })
		if loads.cost > 0 && loads.cost+cost > maxLoadWindow-loads.windowDeficit {
			return
		}
		if isScan && (loads.rangeCount >= maxLocalRangeReads || e.scanner.readCount >= protocol.MaxRangeReads) {
			return
		}
		// The answers share their connections with the attempts' reports and, between regions, with the votes.
		if region := c.Layout.GetRegion(r.coordinator); e.throttle.getUnsentBytes(region) >= e.throttle.unsentLimit {
			if region != c.Region {
				e.finishLocalRead(r, &wire.ReadAnswer{Status: wire.ReadOverloaded})
				continue
			}
			c.WakeAt(c.Now + sendPollInterval)
			return
		}
		if r.hasLoaded, loads.cost = true, loads.cost+cost; isScan {
			e.postLocalLoad()
			loads.next = &localLoad{batch: state.ReadBatch{Ranges: []state.RangeRead{r.scans[r.scannedCount].buildRangeRead()}}, targets: []localTarget{{read: r}}, cost: cost}
			r.waitCount, loads.rangeCount, e.scanner.readCount = 1, loads.rangeCount+1, e.scanner.readCount+1
			e.postLocalLoad()
		} else {
			e.addKeyLoads(r, cost)
		}
	}
}

// addKeyLoads adds the unknown keys of r to the next batch.
func (e *Executor) addKeyLoads(r *localRead, cost int) {
	loads := &e.localReads.loads
	if loads.next == nil {
		loads.next = &localLoad{batch: state.ReadBatch{Entries: make([]state.Entry, 0, maxLocalBatchKeys/2)}, targets: make([]localTarget, 0, maxLocalBatchKeys/2)}
	}
	load := loads.next
	for i := range r.keys {
		if key := &r.keys[i]; !key.isKnown {
			load.batch.Entries = append(load.batch.Entries, state.Entry{Key: key.Key, MayOmit: key.omittedBytes == 0})
			load.targets, r.waitCount = append(load.targets, localTarget{r, i}), r.waitCount+1
		}
	}
	if load.cost += cost; load.cost >= maxLocalBatchKeys {
		e.postLocalLoad()
	}
}

func (e *Executor) postLocalLoad() {
	if loads := &e.localReads.loads; loads.next != nil {
		e.loader.readCount++
		loads.next.batch.ID, loads.next.postedAt, loads.outstanding = e.loader.readCount, e.context.Now, append(loads.outstanding, loads.next)
		e.context.Post(protocol.RoleDriver, &loads.next.batch)
		loads.next = nil
	}
}

// completeLocalLoad reports whether batch is that of local reads, and accepts it if so.
func (e *Executor) completeLocalLoad(batch *state.ReadBatch) bool {
	loads := &e.localReads.loads
	index := slices.IndexFunc(loads.outstanding, func(load *localLoad) bool { return &load.batch == batch })
	if index < 0 {
		return false
	}
	load := loads.outstanding[index]
	e.adjustLoadWindow(load)
	loads.outstanding, loads.cost = slices.Delete(loads.outstanding, index, index+1), loads.cost-load.cost
	for i, target := range load.targets {
		r := target.read
		if len(batch.Ranges) > 0 {
			s := &r.scans[r.scannedCount]
			loads.rangeCount, e.scanner.readCount, r.isInvalid = loads.rangeCount-1, e.scanner.readCount-1, e.mayHaveStoredLaterWrite(r, s.partition)
			if s.mergeRows(&batch.Ranges[0]) {
				r.scannedCount++
			}
		} else {
			loaded, key := &batch.Entries[i], &r.keys[target.index]
			r.states[target.index], key.omittedBytes, key.isKnown = txn.KeyState{Value: loaded.Value, Version: loaded.Version}, loaded.OmittedBytes, true
			isOld := loaded.Version != 0 && getVersionSlot(loaded.Version) <= r.slot
			r.isInvalid = r.isInvalid || !isOld && e.mayHaveStoredLaterWrite(r, key.partition)
		}
		if r.waitCount--; r.waitCount == 0 && r.isInvalid {
			e.restartLocalRead(r)
		} else if r.waitCount == 0 {
			e.advanceLocalRead(r)
		}
	}
	return true
}

// mayHaveStoredLaterWrite reports whether a completed load of r may show a write to partition above its slot.
func (e *Executor) mayHaveStoredLaterWrite(r *localRead, partition uint64) bool {
	stored := e.writer.applied
	if e.writer.outstanding != nil {
		stored = e.writer.outstanding.batch.AppliedSlot
	}
	return stored > r.slot && e.findLastWrite(partition) > r.slot && r.rewoundAt != e.localReads.writeCount+1
}

func (e *Executor) restartLocalRead(r *localRead) {
	if e.context.Counters[protocol.LocalReadsRestarted]++; e.context.Now >= r.expiresAt {
		e.finishLocalRead(r, &wire.ReadAnswer{Status: wire.ReadLate, Last: r.slot})
		return
	}
	if r.isInvalid = false; !r.isRestarted {
		r.isRestarted = true
		e.localReads.restartedCount++
	}
	e.localReads.addWaitingRead(r)
}

// isWriteHeld reports whether the next write waits for a restarted read. A long scan of a busy partition would otherwise never succeed.
func (e *Executor) isWriteHeld() bool {
	const maxWriteHold = 150 * time.Millisecond
	deadline := e.writer.emittedAt + maxWriteHold
	if e.localReads.restartedCount == 0 || e.context.Now >= deadline || e.accounts.isFull() {
		return false
	}
	e.context.WakeAt(deadline)
	return true
}

// adjustLoadWindow follows the completion of load. The window shrinks once for the loads that were outstanding together.
func (e *Executor) adjustLoadWindow(load *localLoad) {
	loads, now := &e.localReads.loads, e.context.Now
	isSlow := len(load.batch.Ranges) == 0 && now-load.postedAt > maxLocalLoadDelay ||
		slices.ContainsFunc(e.loader.outstanding, func(read *pendingRead) bool { return read.slot != 0 && now-read.postedAt > maxAttemptLoadDelay })
	switch window := maxLoadWindow - loads.windowDeficit; {
	case !isSlow:
		loads.windowDeficit = max(loads.windowDeficit-1, 0)
	case load.postedAt >= loads.shrunkAt:
		loads.windowDeficit, loads.shrunkAt = maxLoadWindow-max(min(window, loads.cost)/2, minLoadWindow), now
	}
}
