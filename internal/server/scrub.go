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

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/admin"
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
	// scrubHashTimeout ends the hashing of a slow replica, which then answers with the spans that it has finished.
	scrubHashTimeout = 18 * time.Second
	// scrubTimeout is below streamIdleTimeout, for which a follower waits for the leader.
	scrubTimeout         = 25 * time.Second
	maxScrubMessageBytes = 64 << 20
	// scrubPollInterval is also the period of quarantine notices, for a replica that missed the first.
	scrubPollInterval = 500 * time.Millisecond
)

// A scrub stream carries five JSON values: the leader's scrubRequest, the follower's scrubAnswer,
// the leader's list of undecided spans, the follower's spanRows of those, and the leader's scrubVerdict.
type scrubRequest struct {
	Slot     state.Slot        `json:"slot"`
	Start    storage.SpanStart `json:"start"`
	MaxBytes int64             `json:"max_bytes"`
}

// scrubVerdict is the group's state after a round, from which any replica can lead the next.
type scrubVerdict struct {
	Position   scrubPosition   `json:"position"`
	Mismatches []shardMismatch `json:"mismatches"`
	Settled    []shardMismatch `json:"settled"`
	// AgreedSpanCount is the number of the round's first spans on which all replicas agree.
	AgreedSpanCount int `json:"agreed_span_count"`
	// HasEqualRecords is the result of scrubRound.hasEqualRecords.
	HasEqualRecords bool `json:"has_equal_records"`
}

type scrubPosition struct {
	Next       storage.SpanStart `json:"next"`
	RoundCount int               `json:"round_count"`
}

// scrubState is read by the status and the metrics.
type scrubState struct {
	file                    atomic.Pointer[scrubFile]
	updateMutex, writeMutex sync.Mutex // See updateScrubFile.
	copies                  copyTracker

	position            atomic.Pointer[scrubPosition]
	joinedAt            atomic.Pointer[time.Time]
	cutSlot             atomic.Uint64
	comparedRoundCount  atomic.Uint64
	mismatchReportCount atomic.Uint64
	timeoutCount        atomic.Uint32 // Of the consecutive rounds in which this replica hashed no span in time.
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
		if file.FirstSlot == 0 && status.isCaughtUp() && !status.Rebuilding {
			if s.updateScrubFile(func(file *scrubFile) { file.FirstSlot = status.AppliedSlot + 1 }) != nil {
				return
			}
		}
		if maxBytes > 0 && time.Since(*s.scrub.joinedAt.Load()) >= scrubInterval+scrubStagger*time.Duration(s.layout.GetRegion(s.self)) {
			if s.scrub.joinedAt.Store(new(time.Now())); status.isCaughtUp() {
				s.leadScrubRound(maxBytes)
			}
		}
	}
}

// isCaughtUp reports whether the replica follows its group's decisions, whether or not the node admits requests.
func (p *publishedStatus) isCaughtUp() bool {
	return p.Voting && p.Stage == wire.Active && p.CatchUpLag == 0 && p.getDecisionLag() <= admin.MaxLag
}

// joinScrubRound keeps this replica from leading another round until leaveRound is called.
func (s *Server) joinScrubRound() (leaveRound func()) {
	joinedAt := time.Now()
	s.scrub.joinedAt.Store(new(joinedAt.Add(scrubTimeout)))
	return func() { s.scrub.joinedAt.Store(new(joinedAt.Add(max(time.Since(joinedAt)-scrubInterval, 0)))) }
}

func (s *Server) leadScrubRound(maxBytes int64) {
	defer s.joinScrubRound()()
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
	round := scrubRound{request.Slot, s.layout.RegionCount, make([]scrubAnswer, s.layout.RegionCount)}
	var undecidedSpans []storage.SpanStart
	var answers, rowAnswers, streams sync.WaitGroup
	compared, decided := make(chan struct{}), make(chan struct{})
	for _, peer := range s.listGroupPeers() {
		answers.Add(1)
		rowAnswers.Add(1)
		streams.Go(func() {
			markAnswered, markRowsAnswered := sync.OnceFunc(answers.Done), sync.OnceFunc(rowAnswers.Done)
			defer markAnswered()
			defer markRowsAnswered()
			// A replica that is down, behind or unable to cut misses this round.
			_ = s.useStream(s.ctx, peer, scrubStream, func(stream net.Conn) error {
				answer, decoder := scrubAnswer{name: s.getName(peer)}, newScrubDecoder(stream)
				exchangeInTime := func(sent, received any) error {
					defer time.AfterFunc(scrubTimeout, func() { _ = stream.Close() }).Stop()
					return exchangeScrubMessages(stream, decoder, sent, received)
				}
				if err := exchangeInTime(request, &answer); err != nil {
					return err
				}
				round.answers[s.layout.GetRegion(peer)] = answer
				markAnswered()
				<-compared
				if err := exchangeInTime(undecidedSpans, &answer.rows); err != nil {
					return err
				}
				round.answers[s.layout.GetRegion(peer)] = answer
				markRowsAnswered()
				<-decided
				return json.NewEncoder(stream).Encode(verdict)
			})
		})
	}
	answer, view := s.answerScrubRequest(request)
	round.answers[s.layout.GetRegion(s.self)] = answer
	answers.Wait()
	undecidedSpans = round.listUndecidedSpans()
	close(compared)
	round.answers[s.layout.GetRegion(s.self)].rows = finishScrubView(view, answer, undecidedSpans)
	rowAnswers.Wait()
	if next, isCompared := round.findNextStart(); isCompared {
		if verdict.Position.RoundCount++; !isRepeat {
			verdict.Position.Next = next
		}
	}
	verdict.Mismatches, verdict.AgreedSpanCount, verdict.HasEqualRecords = round.listMismatches(), round.countAgreedSpans(), round.hasEqualRecords()
	verdict.Settled = round.listSettledMismatches(verdict.Mismatches)
	// No status blames a replica that still serves, unless that is unreachable.
	s.sendQuarantineNotices(verdict.Mismatches)
	_ = s.finishScrubRound(request, answer, verdict) // An error stops the server.
	close(decided)
	streams.Wait()
}

func newScrubDecoder(stream io.Reader) *json.Decoder {
	return json.NewDecoder(io.LimitReader(stream, maxScrubMessageBytes))
}

func exchangeScrubMessages(stream io.Writer, decoder *json.Decoder, sent, received any) error {
	if err := json.NewEncoder(stream).Encode(sent); err != nil {
		return err
	}
	return decoder.Decode(received)
}

// followScrubRound answers leadScrubRound.
func (s *Server) followScrubRound(stream net.Conn) error {
	var request scrubRequest
	decoder := newScrubDecoder(stream)
	if err := decoder.Decode(&request); err != nil {
		return err
	}
	defer s.joinScrubRound()()
	answer, view := s.answerScrubRequest(request)
	var undecidedSpans []storage.SpanStart
	err := exchangeScrubMessages(stream, decoder, answer, &undecidedSpans)
	rows := finishScrubView(view, answer, undecidedSpans)
	if err != nil {
		return err
	}
	var verdict scrubVerdict
	if err := exchangeScrubMessages(stream, decoder, rows, &verdict); err != nil {
		return err
	}
	return s.finishScrubRound(request, answer, verdict)
}

// answerScrubRequest also returns the hashed state, or nil, for finishScrubView. A replica that
// cannot take part answers without checksums, and still learns the verdict.
func (s *Server) answerScrubRequest(request scrubRequest) (scrubAnswer, *storage.View) {
	ctx, cancel := context.WithTimeout(s.ctx, scrubHashTimeout)
	defer cancel()
	file, startedAt := s.scrub.file.Load(), time.Now()
	answer := scrubAnswer{name: s.options.NodeName, FirstSlot: file.FirstSlot, Mismatches: file.Mismatches, Settled: file.Settled}
	answer.NeedsSnapshot = s.catchUp.hasRefusedSnapshot.Load()
	// At most one cut is pending, so a stalled replica keeps room for those of backups.
	status, pendingSlot := s.published.Load(), s.scrub.cutSlot.Load()
	if !status.isCaughtUp() || uint64(status.AppliedSlot) < pendingSlot || file.FirstSlot == 0 || request.Slot < file.FirstSlot {
		return answer, nil
	}
	getRecordChecksum := s.scrub.copies.requestRecordChecksum(request.Slot)
	view, err := s.CutState(ctx, request.Slot, func() { s.scrub.cutSlot.Store(uint64(request.Slot)) })
	if err == nil {
		answer.Records = getRecordChecksum()
		var adoption sync.WaitGroup
		adoption.Go(func() {
			s.AdoptRegionCopies(ctx, request.Slot)
			answer.FirstCopiedSlot = s.getFirstDependentSlot()
		})
		answer.Spans, answer.Next, err = view.ComputeSpanChecksums(ctx, request.Start, request.MaxBytes, scrubHashTime)
		adoption.Wait()
	}
	if duration := time.Since(startedAt); len(answer.Spans) > 0 && duration < scrubTimeout {
		s.scrub.timeoutCount.Store(0)
	} else if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		s.logger.Warn("scrub round timed out", "duration", duration, "consecutive_count", s.scrub.timeoutCount.Add(1), "error", err)
	}
	return answer, view
}

// finishScrubView closes view, and returns the rows of the spans of answer that begin at one of starts.
func finishScrubView(view *storage.View, answer scrubAnswer, starts []storage.SpanStart) (spans []spanRows) {
	if view == nil {
		return nil
	}
	defer view.Close()
	for _, span := range answer.Spans {
		if !slices.ContainsFunc(starts, span.Equal) {
			continue
		}
		// A replica whose store has been replaced or has failed gives no evidence.
		if rows, err := view.ComputeRowChecksums(span.SpanStart); err == nil {
			spans = append(spans, spanRows{span.SpanStart, rows})
		}
	}
	return spans
}

func (s *Server) finishScrubRound(request scrubRequest, answer scrubAnswer, verdict scrubVerdict) error {
	if err := s.adoptScrubVerdict(verdict); err != nil {
		return err
	}
	return s.verifyCopiedSlots(request.Slot, answer.listBounds()[:min(verdict.AgreedSpanCount, len(answer.Spans))+1], verdict.HasEqualRecords)
}

func (s *Server) adoptScrubVerdict(verdict scrubVerdict) error {
	if err := s.applyQuarantine(verdict.Mismatches); err != nil {
		return err
	}
	if previous := cmp.Or(s.scrub.position.Swap(&verdict.Position), &scrubPosition{}); previous.RoundCount != verdict.Position.RoundCount {
		s.scrub.comparedRoundCount.Add(1)
	}
	previous := s.scrub.file.Load()
	if slices.EqualFunc(previous.Mismatches, verdict.Mismatches, shardMismatch.isSameFault) &&
		slices.EqualFunc(previous.Settled, verdict.Settled, shardMismatch.isSameFault) {
		return nil
	}
	s.reportNewMismatches(verdict.Mismatches)
	for _, mismatch := range previous.Mismatches {
		if !slices.ContainsFunc(verdict.Mismatches, func(m shardMismatch) bool { return m.Start.Shard == mismatch.Start.Shard }) {
			s.logger.Info("replicas of a shard agree again", "shard", mismatch.Start.Shard)
		}
	}
	return s.updateScrubFile(func(file *scrubFile) { file.Mismatches, file.Settled = verdict.Mismatches, verdict.Settled })
}

// reportNewMismatches logs and counts the mismatches that the scrub file lacks.
func (s *Server) reportNewMismatches(mismatches []shardMismatch) {
	for _, mismatch := range mismatches {
		if !slices.ContainsFunc(s.scrub.file.Load().Mismatches, mismatch.isSameFault) {
			s.scrub.mismatchReportCount.Add(1)
			s.logger.Error("replicas of a shard differ",
				"shard", mismatch.Start.Shard, "differing_replicas", mismatch.Replicas, "has_majority", mismatch.HasMajority, "slot", mismatch.Slot)
		}
	}
}

func (s *Server) listShardMismatches() (mismatches []*adminv1.ShardMismatch) {
	for _, mismatch := range s.scrub.file.Load().Mismatches {
		mismatches = append(mismatches, mismatch.convertToMessage())
	}
	return mismatches
}
