package server

import (
	"cmp"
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
	// scrubPollInterval is also the period of quarantine notices, for a replica that missed the first.
	scrubPollInterval = 500 * time.Millisecond
)

// A scrub stream carries three JSON values: the leader's scrubRequest, the
// follower's scrubAnswer, and the leader's scrubVerdict.
type scrubRequest struct {
	Slot     state.Slot        `json:"slot"`
	Start    storage.SpanStart `json:"start"`
	MaxBytes int64             `json:"max_bytes"`
}

// scrubVerdict is the group's state after a round, from which any replica can lead the next.
type scrubVerdict struct {
	Position   scrubPosition   `json:"position"`
	Mismatches []shardMismatch `json:"mismatches"`
}

type scrubPosition struct {
	Next       storage.SpanStart `json:"next"`
	RoundCount int               `json:"round_count"`
}

// scrubState is read by the status and the metrics.
type scrubState struct {
	file                    atomic.Pointer[scrubFile]
	updateMutex, writeMutex sync.Mutex // See updateScrubFile.

	position            atomic.Pointer[scrubPosition]
	joinedAt            atomic.Pointer[time.Time]
	cutSlot             atomic.Uint64
	comparedRoundCount  atomic.Uint64
	mismatchReportCount atomic.Uint64
}

// runScrubber compares the group's replicas, a few shards per round, at a bounded rate.
func (s *Server) runScrubber() {
	if s.layout.RegionCount == 1 {
		return
	}
	maxBytes := int64(s.cluster.Load().ScrubRateMiB) << 20 * int64(scrubInterval/time.Second)
	// A restarted replica waits an extra interval, to learn the group's position.
	s.scrub.joinedAt.Store(new(time.Now().Add(scrubInterval)))
	for sleepContext(s.replicaContext, scrubPollInterval) {
		file, status := s.scrub.file.Load(), s.published.Load()
		s.sendQuarantineNotices(file.Mismatches)
		if file.FirstSlot == 0 && status.Ready && !status.Rebuilding {
			if s.updateScrubFile(func(file *scrubFile) { file.FirstSlot = status.AppliedSlot + 1 }) != nil {
				return
			}
		}
		if maxBytes > 0 && time.Since(*s.scrub.joinedAt.Load()) >= scrubInterval+scrubStagger*time.Duration(s.layout.GetRegion(s.self)) {
			if s.scrub.joinedAt.Store(new(time.Now())); status.Ready {
				s.leadScrubRound(maxBytes)
			}
		}
	}
}

func (s *Server) leadScrubRound(maxBytes int64) {
	ctx, cancel := context.WithTimeout(s.ctx, scrubTimeout)
	defer cancel()
	verdict := scrubVerdict{Position: scrubPosition{Next: storage.SpanStart{Shard: rand.IntN(s.layout.ShardCount)}}}
	if previous := s.scrub.position.Load(); previous != nil {
		verdict.Position = *previous
	}
	// Every other round repeats a mismatch, so that a repair soon clears it.
	request := scrubRequest{Slot: s.chooseCutSlot(), Start: verdict.Position.Next, MaxBytes: maxBytes}
	known := s.scrub.file.Load().Mismatches
	isRepeat := len(known) > 0 && verdict.Position.RoundCount%2 == 1
	if isRepeat {
		request.Start = known[verdict.Position.RoundCount/2%len(known)].Start
	}
	round := scrubRound{request.Slot, s.layout.RegionCount/2 + 1, make([]scrubAnswer, s.layout.RegionCount)}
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
				answer := scrubAnswer{name: s.getName(peer)}
				err := json.NewEncoder(stream).Encode(request)
				if err == nil {
					err = newScrubDecoder(stream).Decode(&answer)
				}
				if stopTimeout(); err != nil {
					return err
				}
				round.answers[s.layout.GetRegion(peer)] = answer
				markAnswered()
				<-decided
				return json.NewEncoder(stream).Encode(verdict)
			})
		})
	}
	answer, next := s.answerScrubRequest(ctx, request)
	round.answers[s.layout.GetRegion(s.self)] = answer
	answers.Wait()
	if len(slices.DeleteFunc(slices.Clone(round.answers), func(a scrubAnswer) bool { return len(a.Spans) == 0 })) > 1 {
		if verdict.Position.RoundCount++; !isRepeat {
			verdict.Position.Next = next
		}
	}
	verdict.Mismatches = round.listMismatches()
	// No status blames a replica that still serves, unless that is unreachable.
	s.sendQuarantineNotices(verdict.Mismatches)
	_ = s.adoptScrubVerdict(verdict) // An error stops the server.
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
	answer, _ := s.answerScrubRequest(ctx, request)
	if err := json.NewEncoder(stream).Encode(answer); err != nil {
		return err
	}
	var verdict scrubVerdict
	if err := decoder.Decode(&verdict); err != nil {
		return err
	}
	return s.adoptScrubVerdict(verdict)
}

// answerScrubRequest also returns where the next round starts. A replica that
// cannot take part answers without checksums, and still learns the verdict.
func (s *Server) answerScrubRequest(ctx context.Context, request scrubRequest) (scrubAnswer, storage.SpanStart) {
	file := s.scrub.file.Load()
	spans, next, err := s.computeSpanChecksums(ctx, request, file.FirstSlot)
	if err != nil {
		next = request.Start
	}
	return scrubAnswer{s.options.NodeName, file.FirstSlot, spans, file.Mismatches}, next
}

func (s *Server) computeSpanChecksums(ctx context.Context, request scrubRequest, firstSlot state.Slot) ([]storage.SpanChecksum, storage.SpanStart, error) {
	// At most one cut is pending, so a stalled replica keeps room for those of backups.
	status, pendingSlot := s.published.Load(), s.scrub.cutSlot.Load()
	if !status.Ready || uint64(status.AppliedSlot) < pendingSlot || firstSlot == 0 || request.Slot < firstSlot {
		return nil, request.Start, errors.New("the replica is behind")
	}
	view, err := s.CutState(ctx, request.Slot, func() { s.scrub.cutSlot.Store(uint64(request.Slot)) })
	if err != nil {
		return nil, request.Start, err
	}
	defer view.Close()
	return view.ComputeSpanChecksums(ctx, request.Start, request.MaxBytes, scrubHashTime)
}

func (s *Server) adoptScrubVerdict(verdict scrubVerdict) error {
	if err := s.applyQuarantine(verdict.Mismatches); err != nil {
		return err
	}
	if previous := cmp.Or(s.scrub.position.Swap(&verdict.Position), &scrubPosition{}); previous.RoundCount != verdict.Position.RoundCount {
		s.scrub.comparedRoundCount.Add(1)
	}
	previous := s.scrub.file.Load().Mismatches
	if slices.EqualFunc(previous, verdict.Mismatches, shardMismatch.isSameFault) {
		return nil
	}
	for _, mismatch := range verdict.Mismatches {
		if !slices.ContainsFunc(previous, mismatch.isSameFault) {
			s.scrub.mismatchReportCount.Add(1)
			s.logger.Error("replicas of a shard differ",
				"shard", mismatch.Start.Shard, "differing_replicas", mismatch.Replicas, "has_majority", mismatch.HasMajority, "slot", mismatch.Slot)
		}
	}
	for _, mismatch := range previous {
		if !slices.ContainsFunc(verdict.Mismatches, func(m shardMismatch) bool { return m.Start.Shard == mismatch.Start.Shard }) {
			s.logger.Info("replicas of a shard agree again", "shard", mismatch.Start.Shard)
		}
	}
	return s.updateScrubFile(func(file *scrubFile) { file.Mismatches = verdict.Mismatches })
}

func (s *Server) listShardMismatches() (mismatches []*adminv1.ShardMismatch) {
	for _, mismatch := range s.scrub.file.Load().Mismatches {
		mismatches = append(mismatches, mismatch.convertToMessage())
	}
	return mismatches
}
