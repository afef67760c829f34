// Package pacing limits the background work of one disk by the latency of its foreground operations.
//
// All work shares one rate, which falls while the syncs of the vote log or the reads of rows are slow, and otherwise rises.
// Each kind of work is a Flow with bounds of its own: the lower one keeps its debt or its deadline, and the upper one is
// what it needs or what an option allows. A fixed rate for each kind was rejected, because their sum fits no disk.
package pacing

import (
	"context"
	"sync"
	"time"
)

// Pacer is the scheduler of one disk, with a clock. It is safe for concurrent use.
type Pacer struct {
	createdAt time.Time
	mutex     sync.Mutex // Guards scheduler, and the state of each Flow.
	scheduler scheduler
}

// New returns the Pacer of a disk that has no samples yet.
func New() *Pacer {
	return &Pacer{createdAt: time.Now(), scheduler: scheduler{controller: newController()}}
}

// ObserveLatency records a foreground operation that has just ended.
func (p *Pacer) ObserveLatency(signal Signal, latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scheduler.addLatency(time.Since(p.createdAt), signal, latency)
}

// GetRate returns the shared rate in bytes per second.
func (p *Pacer) GetRate() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scheduler.advanceTime(time.Since(p.createdAt))
	return p.scheduler.bytesPerSecond
}

// Flow is one kind of background work. Its bounds apply to the sum of all goroutines that use it.
type Flow struct {
	pacer *Pacer
	state flowState
}

// NewFlow returns a Flow that needs no release.
func (p *Pacer) NewFlow(bounds Bounds) *Flow {
	return &Flow{p, flowState{bounds: bounds, readyAt: time.Since(p.createdAt) - maxCredit}}
}

// SetBounds applies to the waits that begin later.
func (f *Flow) SetBounds(bounds Bounds) {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	f.state.bounds = bounds
}

// GetMaxRate returns the highest rate that the bounds permit, in bytes per second.
func (f *Flow) GetMaxRate() float64 {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	return max(f.state.bounds.Min, f.state.bounds.Max)
}

// ReserveBytes follows the processing of byteCount bytes, and returns how long the caller must wait.
func (f *Flow) ReserveBytes(byteCount int) time.Duration {
	f.pacer.mutex.Lock()
	defer f.pacer.mutex.Unlock()
	now := time.Since(f.pacer.createdAt)
	return max(f.pacer.scheduler.reserveBytes(now, &f.state, byteCount)-now, 0)
}

// WaitForBytes is ReserveBytes with the wait. It fails when ctx ends, and at once if the wait would outlast its deadline.
func (f *Flow) WaitForBytes(ctx context.Context, byteCount int) error {
	if delay := f.ReserveBytes(byteCount); delay > 0 {
		if deadline, exists := ctx.Deadline(); exists && time.Until(deadline) < delay {
			return context.DeadlineExceeded
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
