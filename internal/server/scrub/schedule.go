package scrub

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/storage"
)

// maxVerificationRateMiB is the highest scrub_rate_mib_per_s, for which the messages of a round are sized.
const maxVerificationRateMiB = 256

// schedule chooses the spans of the rounds that this replica leads. It affects only how soon a span is compared, and so is not stored.
type schedule struct {
	mutex sync.Mutex
	// prioritized holds, for each shard that PrioritizeShards has named, the first span that is not compared yet.
	prioritized []storage.SpanStart
	// isVerifying is set if the last round advanced the pass, and a replica may hold an unverified copy. Only the end of the pass clears that.
	isVerifying bool
}

// PrioritizeShards makes the next rounds that this replica leads compare the first maxMismatchCount elements of shards.
func (s *Scrubber) PrioritizeShards(shards []uint32) error {
	var starts []storage.SpanStart
	for _, shard := range shards[:min(len(shards), maxMismatchCount)] {
		if shard >= uint32(s.Layout.ShardCount) {
			return fmt.Errorf("shard is %d, but the cluster has %d shards", shard, s.Layout.ShardCount)
		}
		starts = append(starts, storage.SpanStart{Shard: int(shard)})
	}
	s.schedule.mutex.Lock()
	defer s.schedule.mutex.Unlock()
	s.schedule.prioritized = starts
	return nil
}

// planRound returns a request without its Slot, and the argument isRepeat of scrubPosition.addRound.
func (s *schedule) planRound(file *scrubFile, cluster *config.Cluster) (request scrubRequest, isRepeat bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known, roundCount := file.Mismatches, file.Position.RoundCount
	rateMiB, verificationRateMiB := cluster.ScrubRateMiB, max(cluster.ScrubRateMiB, min(cluster.SnapshotRateMiB, maxVerificationRateMiB))
	switch {
	case len(known) > 0 && roundCount%2 == 1: // Every other round repeats a mismatch, so that a repair soon clears it.
		request.Start, isRepeat = known[roundCount/2%len(known)].Start, true
	case len(s.prioritized) > 0:
		request.Start, isRepeat, rateMiB = s.prioritized[0], true, verificationRateMiB
	default:
		if request.Start = file.Position.getStart(len(known) > 0); s.isVerifying {
			rateMiB = verificationRateMiB
		}
	}
	request.MaxBytes = int64(rateMiB) << 20 * int64(scrubInterval/time.Second)
	return request, isRepeat
}

// recordRound follows a round that this replica has led from start.
func (s *schedule) recordRound(start storage.SpanStart, round scrubRound, verdict scrubVerdict) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	end, isCompared := round.findNextStart()
	s.isVerifying = isCompared && !verdict.Position.WasIncomplete && len(verdict.Mismatches) == 0 &&
		slices.ContainsFunc(round.answers, func(answer scrubAnswer) bool { return answer.FirstCopiedSlot != admin.NoCopiedSlot })
	switch {
	case !isCompared || len(s.prioritized) == 0 || !start.Equal(s.prioritized[0]):
	case end.Shard == start.Shard && len(end.Key) > 0:
		s.prioritized[0] = end
	default:
		s.prioritized = s.prioritized[1:]
	}
}
