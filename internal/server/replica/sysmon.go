package replica

import (
	"runtime"
	"time"

	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/server/parallel"
)

// The Go runtime's monitor thread, sysmon, sleeps while all processors are idle. The next system
// call wakes it, and it then polls every 20 µs, throughout every fsync of the vote log. That is up
// to half of a busy node's context switches. While one processor never becomes idle, sysmon backs
// off to one poll per 10 ms instead. journal/wakeups.md has the figures.
const (
	// processorHoldDuration is below the 10 ms after which sysmon takes a processor back.
	processorHoldDuration = 8 * time.Millisecond
	// reservedProcessorCount makes up for that processor, and for the one that the vote log's
	// fsync then keeps.
	reservedProcessorCount = 2
	// Reads that wait for the disk need sysmon to take their processors. So it is left alone while
	// storage reads often take slowReadDuration.
	slowReadDuration = time.Millisecond
)

// ThrottleSysmon holds a processor while the node is busy, until the server stops.
func (d *Driver) ThrottleSysmon() {
	parallel.AddProcessors(reservedProcessorCount)
	for host.SleepContext(d.Context, host.PollInterval) {
		for r := d.replica.Load(); r != nil && !r.stopping.Load() && r.pacer.isBusy.Load() && !r.slowReads.isOftenSlow(); runtime.Gosched() {
			hrtimer.SleepInSystemCall(processorHoldDuration)
		}
	}
}

// observeRead ends a storage read that began at start, an hrtimer.Now.
func (r *replica) observeRead(start time.Duration) {
	r.slowReads.observeOperation(hrtimer.Now()-start >= slowReadDuration)
}
