package monitoring

import (
	"sync/atomic"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// storeStallSampleCount samples, one per monitorInterval, span five periodic flushes.
const storeStallSampleCount = 20

// storeStallDetector finds a store that makes nothing durable while its group decides slots. Until its buffers are full, such a
// replica votes and answers from memory, so no lag shows it. It counts samples, so that a pause of the process does not count.
type storeStallDetector struct {
	decidedSlot uint64 // Of the last sample.
	durableSlot atomic.Uint64
	sampleCount atomic.Int64
}

// mustStoreAdvance is false if the status has another explanation for a store that does not.
func mustStoreAdvance(status *adminv1.NodeStatus) bool {
	return status.Voting && !status.DiskFull && !status.ReceivingSnapshot && !status.CatchUp.GetKeepsDisputedStore() && status.CatchUp.GetMissingBytes() == 0
}

func (d *storeStallDetector) addSample(status *adminv1.NodeStatus) {
	if status.DurableSlot != d.durableSlot.Load() || !mustStoreAdvance(status) {
		d.sampleCount.Store(0)
		d.durableSlot.Store(status.DurableSlot)
	} else if status.DecidedSlot > d.decidedSlot {
		d.sampleCount.Add(1)
	}
	d.decidedSlot = status.DecidedSlot
}

func (d *storeStallDetector) isStalled(status *adminv1.NodeStatus) bool {
	return status.DurableSlot == d.durableSlot.Load() && d.sampleCount.Load() >= storeStallSampleCount && mustStoreAdvance(status)
}
