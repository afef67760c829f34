package server

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// A group starts a round per scrubInterval. A replica leads one when it has seen
	// none for that long plus scrubStagger per region index, so the first running replica leads.
	scrubInterval = 15 * time.Second
	scrubStagger  = 2 * time.Second
	// scrubHashTime leaves the rest of the interval for the cut and the next flush.
	scrubHashTime = 6 * time.Second
	// scrubTimeout is below streamIdleTimeout, for which a follower waits for the verdict.
	scrubTimeout         = 25 * time.Second
	maxScrubMessageBytes = 64 << 20
)

// A scrub stream carries three JSON values: the leader's scrubRequest, the
// follower's checksums, and the leader's scrubVerdict.
type scrubRequest struct {
	Slot     state.Slot        `json:"slot"`
	Start    storage.SpanStart `json:"start"`
	MaxBytes int64             `json:"max_bytes"`
}

// scrubVerdict is the group's state after a round, from which any replica can lead the next.
type scrubVerdict struct {
	Next       storage.SpanStart `json:"next"`
	Mismatches []shardMismatch   `json:"mismatches"`
	RoundCount int               `json:"round_count"`
}

// scrubState is read by the status and the metrics.
type scrubState struct {
	verdict             atomic.Pointer[scrubVerdict]
	joinedAt            atomic.Pointer[time.Time]
	cutSlot             atomic.Uint64
	comparedRoundCount  atomic.Uint64
	mismatchReportCount atomic.Uint64
}

// runScrubber compares the group's replicas, a few shards per round, at a bounded rate.
func (s *Server) runScrubber() {
	maxBytes := int64(s.cluster.Load().ScrubRateMiB) << 20 * int64(scrubInterval/time.Second)
	if maxBytes == 0 || s.layout.RegionCount == 1 {
		return
	}
	// A restarted replica waits an extra interval, to learn the group's position.
	s.scrub.joinedAt.Store(new(time.Now().Add(scrubInterval)))
	for s.ctx.Err() == nil {
		dueAt := s.scrub.joinedAt.Load().Add(scrubInterval + scrubStagger*time.Duration(s.layout.GetRegion(s.self)))
		if delay := time.Until(dueAt); delay > 0 {
			sleepContext(s.ctx, min(delay, scrubInterval))
			continue
		}
		s.scrub.joinedAt.Store(new(time.Now()))
		if s.published.Load().Ready {
			s.leadScrubRound(maxBytes)
		}
	}
}

func (s *Server) leadScrubRound(maxBytes int64) {
	ctx, cancel := context.WithTimeout(s.ctx, scrubTimeout)
	defer cancel()
	verdict := scrubVerdict{Next: storage.SpanStart{Shard: rand.IntN(s.layout.ShardCount)}}
	if previous := s.scrub.verdict.Load(); previous != nil {
		verdict = *previous
	}
	// Every other round repeats a mismatch, so that a repair soon clears it.
	request := scrubRequest{Slot: s.chooseCutSlot(), Start: verdict.Next, MaxBytes: maxBytes}
	isRepeat := len(verdict.Mismatches) > 0 && verdict.RoundCount%2 == 1
	if isRepeat {
		request.Start = verdict.Mismatches[verdict.RoundCount/2%len(verdict.Mismatches)].Start
	}
	checksums := make([]replicaChecksums, s.layout.RegionCount)
	var answers, streams sync.WaitGroup
	decided := make(chan struct{})
	for _, peer := range s.listGroupPeers() {
		answers.Add(1)
		streams.Go(func() {
			markAnswered := sync.OnceFunc(answers.Done)
			defer markAnswered()
			// A replica that is down, behind or unable to cut misses this round.
			_ = s.useStream(s.ctx, peer, scrubStream, func(stream net.Conn) error {
				stopTimeout := context.AfterFunc(ctx, func() { _ = stream.Close() })
				var spans []storage.SpanChecksum
				err := json.NewEncoder(stream).Encode(request)
				if err == nil {
					err = newScrubDecoder(stream).Decode(&spans)
				}
				if stopTimeout(); err != nil {
					return err
				}
				checksums[s.layout.GetRegion(peer)] = replicaChecksums{s.getName(peer), spans}
				markAnswered()
				<-decided
				return json.NewEncoder(stream).Encode(verdict)
			})
		})
	}
	spans, next, err := s.computeSpanChecksums(ctx, request)
	checksums[s.layout.GetRegion(s.self)] = replicaChecksums{s.options.NodeName, spans}
	answers.Wait()
	checksums = slices.DeleteFunc(checksums, func(c replicaChecksums) bool { return len(c.spans) == 0 })
	if len(checksums) > 1 {
		if err == nil && !isRepeat {
			verdict.Next = next
		}
		verdict.Mismatches, verdict.RoundCount = updateMismatches(verdict.Mismatches, checksums, request.Slot), verdict.RoundCount+1
		s.adoptScrubVerdict(verdict)
	}
	close(decided)
	streams.Wait()
}

func newScrubDecoder(stream io.Reader) *json.Decoder {
	return json.NewDecoder(io.LimitReader(stream, maxScrubMessageBytes))
}

// followScrubRound answers leadScrubRound.
func (s *Server) followScrubRound(stream net.Conn) error {
	var request scrubRequest
	decoder := newScrubDecoder(stream)
	if err := decoder.Decode(&request); err != nil {
		return err
	}
	s.scrub.joinedAt.Store(new(time.Now()))
	ctx, cancel := context.WithTimeout(s.ctx, scrubTimeout)
	defer cancel()
	// A replica that cannot take part sends no checksums, and still learns the verdict.
	spans, _, _ := s.computeSpanChecksums(ctx, request)
	if err := json.NewEncoder(stream).Encode(spans); err != nil {
		return err
	}
	var verdict scrubVerdict
	if err := decoder.Decode(&verdict); err != nil {
		return err
	}
	s.adoptScrubVerdict(verdict)
	return nil
}

func (s *Server) computeSpanChecksums(ctx context.Context, request scrubRequest) ([]storage.SpanChecksum, storage.SpanStart, error) {
	// At most one cut is pending, so a stalled replica keeps room for those of backups.
	status, pendingSlot := s.published.Load(), s.scrub.cutSlot.Load()
	if !status.Ready || uint64(status.AppliedSlot) < pendingSlot {
		return nil, request.Start, errors.New("the replica is behind")
	}
	view, err := s.CutState(ctx, request.Slot, func() { s.scrub.cutSlot.Store(uint64(request.Slot)) })
	if err != nil {
		return nil, request.Start, err
	}
	defer view.Close()
	return view.ComputeSpanChecksums(ctx, request.Start, request.MaxBytes, scrubHashTime)
}

func (s *Server) adoptScrubVerdict(verdict scrubVerdict) {
	var previous scrubVerdict
	if swapped := s.scrub.verdict.Swap(&verdict); swapped != nil {
		previous = *swapped
	}
	if verdict.RoundCount != previous.RoundCount {
		s.scrub.comparedRoundCount.Add(1)
	}
	for _, mismatch := range verdict.Mismatches {
		if !slices.ContainsFunc(previous.Mismatches, mismatch.isSameFault) {
			s.scrub.mismatchReportCount.Add(1)
			s.logger.Error("replicas of a shard differ", "shard", mismatch.Start.Shard, "differing_replicas", mismatch.Replicas, "slot", mismatch.Slot)
		}
	}
	for _, mismatch := range previous.Mismatches {
		if !slices.ContainsFunc(verdict.Mismatches, mismatch.isSameShard) {
			s.logger.Info("replicas of a shard agree again", "shard", mismatch.Start.Shard)
		}
	}
}

func (s *Server) listShardMismatches() (mismatches []*adminv1.ShardMismatch) {
	if verdict := s.scrub.verdict.Load(); verdict != nil {
		for _, mismatch := range verdict.Mismatches {
			mismatches = append(mismatches, &adminv1.ShardMismatch{Shard: uint32(mismatch.Start.Shard), Replicas: mismatch.Replicas, Slot: uint64(mismatch.Slot)})
		}
	}
	return mismatches
}
