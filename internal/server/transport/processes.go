package transport

import (
	"sync"
	"time"
)

const (
	// maxProcessOverlap is how long the frames of a process that has exited may alternate with those of its successor.
	maxProcessOverlap = 5 * time.Second
	// processSampleInterval keeps processTracker off the path of nearly all frames.
	processSampleInterval = 500 * time.Millisecond
)

// processTracker detects that the frames of one peer keep alternating between two processes.
type processTracker struct {
	mutex                 sync.Mutex
	processID, previousID uint64
	address               string
	// The sender has alternated from alternatingSince to changedAt, with no gap of half of maxProcessOverlap.
	alternatingSince, changedAt time.Duration
}

// observeFrame returns the address of the other process once per maxProcessOverlap of alternation, and otherwise "".
func (p *processTracker) observeFrame(processID uint64, address string, now time.Duration) (otherAddress string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if processID == p.processID {
		return ""
	}
	if processID != p.previousID || now-p.changedAt > maxProcessOverlap/2 {
		p.alternatingSince = now
	} else if now-p.alternatingSince > maxProcessOverlap {
		p.alternatingSince, otherAddress = now, p.address
	}
	p.previousID, p.processID, p.address, p.changedAt = p.processID, processID, address, now
	return otherAddress
}

func (r *receiver) checkProcess(now time.Duration) {
	handle := r.from.transport.config.HandleDuplicateProcess
	if handle == nil || int64(now) < r.nextProcessCheckAt.Load() {
		return
	}
	r.nextProcessCheckAt.Store(int64(now + processSampleInterval))
	address := r.socket.RemoteAddr().String()
	if otherAddress := r.from.processes.observeFrame(r.socket.peerProcessID, address, now); otherAddress != "" {
		handle(r.from.id, [2]string{otherAddress, address})
	}
}
