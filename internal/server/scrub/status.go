package scrub

import (
	"time"

	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// AddStatus sets the fields of status that concern the comparison. Its AppliedSlot must be set.
func (s *Scrubber) AddStatus(status *adminv1.NodeStatus) {
	file := s.file.Load()
	for _, mismatch := range file.listMismatches() {
		status.ShardMismatches = append(status.ShardMismatches, mismatch.convertToMessage())
	}
	status.Quarantine, status.FirstCopiedSlot = file.Quarantine.convertToMessage(), uint64(file.FirstCopiedSlot)
	if file.ResultExpirySlot > 0 && status.AppliedSlot <= uint64(file.ResultExpirySlot) {
		status.FirstCopiedSlot = 0
	}
	status.ScrubTimeoutCount = s.timeoutCount.Load()
}

// Stats holds a Scrubber's metrics.
type Stats struct {
	ComparedRoundCount, MismatchReportCount uint64
	TimeoutCount, MismatchCount             int
	// AgreedTime is the cluster time of scrubPosition.getAgreedSlot, or 0.
	AgreedTime time.Duration
}

// GetStats returns the current Stats.
func (s *Scrubber) GetStats() Stats {
	file := s.file.Load()
	return Stats{
		ComparedRoundCount: s.comparedRoundCount.Load(), MismatchReportCount: s.mismatchReportCount.Load(),
		TimeoutCount: int(s.timeoutCount.Load()), MismatchCount: len(file.listMismatches()), AgreedTime: time.Duration(file.Position.getAgreedSlot()) * state.SlotWidth,
	}
}
