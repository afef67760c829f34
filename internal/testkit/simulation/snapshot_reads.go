package simulation

import (
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// loggedReadSeedInterval is the distance between the seeds whose strict reads all go through the log.
const loggedReadSeedInterval = 4

// chooseSnapshot makes a third of the reads snapshot reads, by the random bits of their IDs. Half of those
// follow the latest result of any client.
func (r *recorder) chooseSnapshot(sent *request) {
	bits := int(sent.ID[13])<<8 | int(sent.ID[14])
	if !sent.IsReadOnly() || bits%3 != 0 {
		return
	}
	bits /= 3
	sent.Snapshot = &txn.SnapshotRead{MaxStaleness: [...]time.Duration{0, 0, 20 * millisecond, 500 * millisecond}[bits%4], LocalOnly: bits/4%2 == 0}
	if bits/8%2 == 0 {
		sent.Snapshot.MinPosition = r.lastPosition
	}
	if sent.isAudit && sent.Snapshot.MinPosition.Compare(r.setupPosition) < 0 { // An earlier prefix has no accounts.
		sent.Snapshot.MinPosition = r.setupPosition
	}
}

// checkSnapshotRead verifies the bounds of a result.
func (r *recorder) checkSnapshotRead(answered *call) {
	snapshot, result := answered.request.Snapshot, answered.reply.Result
	if r.lastPosition = result.Position; snapshot == nil {
		return
	}
	r.countEvent("snapshot_read")
	if snapshot.MaxStaleness > 0 && result.Staleness > snapshot.MaxStaleness {
		r.failf("too stale: request %v has a staleness of %v, expected at most %v", answered.request.ID, result.Staleness, snapshot.MaxStaleness)
	}
	if result.Position.Compare(snapshot.MinPosition) < 0 {
		r.failf("request %v has the position %v, below its minimum position %v", answered.request.ID, result.Position, snapshot.MinPosition)
	}
	if snapshot.LocalOnly && (answered.reply.Trace.Remote || answered.reply.Trace.AttemptCount > 0) {
		r.failf("request %v is local_only, and has the trace %+v", answered.request.ID, answered.reply.Trace)
	}
}
