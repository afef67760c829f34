package replica

import (
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
)

// diskStallDetector observes the writes of the vote log, of which one at most is outstanding. A replica
// casts no ballot meanwhile, but it learns and executes decisions, so no lag shows the stall.
type diskStallDetector struct {
	writeDeadline atomic.Int64 // A monotonic time, or 0 without an outstanding write.
	stalledUntil  atomic.Int64
}

func (d *diskStallDetector) startWrite(now time.Duration) {
	d.writeDeadline.Store(int64(now + admin.MaxLag))
}

// finishWrite extends a stall beyond the deadline of the next write, so that consecutive slow writes are one stall.
func (d *diskStallDetector) finishWrite(now time.Duration) {
	if int64(now) > d.writeDeadline.Load() {
		d.stalledUntil.Store(int64(now + admin.MaxLag*3/2))
	}
	d.writeDeadline.Store(0)
}

func (d *diskStallDetector) isStalled(now time.Duration) bool {
	deadline := d.writeDeadline.Load()
	return deadline != 0 && int64(now) > deadline || int64(now) < d.stalledUntil.Load()
}
