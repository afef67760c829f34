package scrub

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/replica"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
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
	// scrubTimeout is below host.StreamIdleTimeout, for which a follower waits for the leader.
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
}

// Scrubber is one replica's part in the comparison. It implements replica.Scrubber.
type Scrubber struct {
	*host.Host
	driver *replica.Driver

	file                    atomic.Pointer[scrubFile]
	updateMutex, writeMutex sync.Mutex // See updateScrubFile.

	joinedAt            atomic.Pointer[time.Time]
	cutSlot             atomic.Uint64
	comparedRoundCount  atomic.Uint64
	mismatchReportCount atomic.Uint64
	timeoutCount        atomic.Uint32 // Of the consecutive rounds in which this replica hashed no span in time.
	schedule            schedule
}

// New returns the Scrubber of the store of driver.
func New(driver *replica.Driver) *Scrubber {
	s := &Scrubber{Host: driver.Host, driver: driver}
	s.file.Store(&scrubFile{})
	return s
}

// ServeStream answers a stream that a peer's Scrubber has opened.
func (s *Scrubber) ServeStream(kind host.StreamKind, stream net.Conn) error {
	switch kind {
	case host.ScrubStream:
		return s.followScrubRound(stream)
	case host.QuarantineStream:
		return s.receiveQuarantineNotice(stream)
	case host.MismatchStream:
		return json.NewEncoder(stream).Encode(s.file.Load())
	}
	return fmt.Errorf("unknown stream kind %d", kind)
}

// Run compares the group's replicas, a few shards per round, at a bounded rate.
func (s *Scrubber) Run() {
	if s.Layout.RegionCount == 1 {
		return
	}
	// A restarted replica waits an extra interval, to learn the group's position.
	s.joinedAt.Store(new(time.Now().Add(scrubInterval)))
	for host.SleepContext(s.ReplicaContext, scrubPollInterval) {
		file, status := s.file.Load(), s.driver.GetStatus()
		s.sendQuarantineNotices(file.listMismatches())
		if s.endContradictions(s.Name, file.FirstSlot) != nil {
			return
		}
		if file.FirstSlot == 0 && status.IsCaughtUp() && !status.Rebuilding {
			if s.updateScrubFile(func(file *scrubFile) { file.FirstSlot = status.AppliedSlot + 1 }) != nil {
				return
			}
		}
		if s.GetCluster().ScrubRateMiB > 0 && time.Since(*s.joinedAt.Load()) >= scrubInterval+scrubStagger*time.Duration(s.Layout.GetRegion(s.Self)) {
			if s.joinedAt.Store(new(time.Now())); status.IsCaughtUp() {
				s.leadScrubRound()
			}
		}
	}
}

// joinScrubRound keeps this replica from leading another round until leaveRound is called.
func (s *Scrubber) joinScrubRound() (leaveRound func()) {
	joinedAt := time.Now()
	s.joinedAt.Store(new(joinedAt.Add(scrubTimeout)))
	return func() { s.joinedAt.Store(new(joinedAt.Add(max(time.Since(joinedAt)-scrubInterval, 0)))) }
}

func (s *Scrubber) leadScrubRound() {
	defer s.joinScrubRound()()
	request, isRepeat := s.schedule.planRound(s.file.Load(), s.GetCluster())
	request.Slot = s.driver.ChooseCutSlot()
	round := scrubRound{request.Slot, s.Layout.RegionCount, make([]scrubAnswer, s.Layout.RegionCount)}
	var verdict scrubVerdict
	var undecidedSpans []storage.SpanStart
	var answers, rowAnswers, streams sync.WaitGroup
	compared, decided := make(chan struct{}), make(chan struct{})
	for _, peer := range s.ListGroupPeers() {
		answers.Add(1)
		rowAnswers.Add(1)
		streams.Go(func() {
			markAnswered, markRowsAnswered := sync.OnceFunc(answers.Done), sync.OnceFunc(rowAnswers.Done)
			defer markAnswered()
			defer markRowsAnswered()
			// A replica that is down, behind or unable to cut misses this round.
			_ = s.UseStream(s.Context, peer, host.ScrubStream, func(stream net.Conn) error {
				answer, decoder := scrubAnswer{name: s.GetName(peer)}, newScrubDecoder(stream)
				exchangeInTime := func(sent, received any) error {
					defer time.AfterFunc(scrubTimeout, func() { _ = stream.Close() }).Stop()
					return exchangeScrubMessages(stream, decoder, sent, received)
				}
				if err := exchangeInTime(request, &answer); err != nil {
					return err
				}
				round.answers[s.Layout.GetRegion(peer)] = answer
				markAnswered()
				<-compared
				if err := exchangeInTime(undecidedSpans, &answer.rows); err != nil {
					return err
				}
				round.answers[s.Layout.GetRegion(peer)] = answer
				markRowsAnswered()
				<-decided
				return json.NewEncoder(stream).Encode(verdict)
			})
		})
	}
	answer, view := s.answerScrubRequest(request)
	round.answers[s.Layout.GetRegion(s.Self)] = answer
	answers.Wait()
	undecidedSpans = round.listUndecidedSpans()
	close(compared)
	round.answers[s.Layout.GetRegion(s.Self)].rows = finishScrubView(view, answer, undecidedSpans)
	rowAnswers.Wait()
	verdict.Position, verdict.Mismatches = round.findNewestPosition().addRound(round, isRepeat, s.Layout.ShardCount), round.listMismatches()
	verdict.Settled = round.listSettledMismatches(verdict.Mismatches)
	s.schedule.recordRound(request.Start, round, verdict)
	// No status blames a replica that still serves, unless that is unreachable.
	s.sendQuarantineNotices(verdict.Mismatches)
	_ = s.finishScrubRound(request, verdict) // An error stops the server.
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
func (s *Scrubber) followScrubRound(stream net.Conn) error {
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
	return s.finishScrubRound(request, verdict)
}

// answerScrubRequest also returns the hashed state, or nil, for finishScrubView. A replica that
// cannot take part answers without checksums, and still learns the verdict.
func (s *Scrubber) answerScrubRequest(request scrubRequest) (scrubAnswer, *storage.View) {
	ctx, cancel := context.WithTimeout(s.Context, scrubHashTimeout)
	defer cancel()
	file, startedAt := s.file.Load(), time.Now()
	answer := scrubAnswer{name: s.Name, FirstSlot: file.FirstSlot, Mismatches: file.Mismatches, Settled: file.Settled, Position: file.Position}
	answer.NeedsSnapshot = s.driver.HasRefusedSnapshot()
	// At most one cut is pending, so a stalled replica keeps room for those of backups.
	status, pendingSlot := s.driver.GetStatus(), s.cutSlot.Load()
	if !status.IsCaughtUp() || uint64(status.AppliedSlot) < pendingSlot || file.FirstSlot == 0 || request.Slot < file.FirstSlot {
		return answer, nil
	}
	view, err := s.driver.CutState(ctx, request.Slot, func() { s.cutSlot.Store(uint64(request.Slot)) })
	if err == nil {
		reportedAt := time.Now().Add(divergence.ReportTimeout) // Any dispute about the slots of the view is known by then.
		answer.Spans, answer.Next, err = view.ComputeSpanChecksums(ctx, request.Start, request.MaxBytes, scrubHashTime)
		host.SleepContext(s.Context, time.Until(reportedAt))
		answer.FirstCopiedSlot = s.file.Load().FirstCopiedSlot
	}
	if duration := time.Since(startedAt); len(answer.Spans) > 0 && duration < scrubTimeout {
		s.timeoutCount.Store(0)
	} else if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		s.Logger.Warn("scrub round timed out", "duration", duration, "consecutive_count", s.timeoutCount.Add(1), "error", err)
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

func (s *Scrubber) finishScrubRound(request scrubRequest, verdict scrubVerdict) error {
	if err := s.adoptScrubVerdict(verdict); err != nil {
		return err
	}
	return s.adoptPosition(request.Slot, verdict.Position)
}

func (s *Scrubber) adoptScrubVerdict(verdict scrubVerdict) error {
	if err := s.applyQuarantine(verdict.Mismatches); err != nil {
		return err
	}
	previous := s.file.Load()
	if slices.EqualFunc(previous.Mismatches, verdict.Mismatches, shardMismatch.isSameFault) &&
		slices.EqualFunc(previous.Settled, verdict.Settled, shardMismatch.isSameFault) {
		return nil
	}
	s.reportNewMismatches(verdict.Mismatches)
	for _, mismatch := range previous.Mismatches {
		if !slices.ContainsFunc(verdict.Mismatches, func(m shardMismatch) bool { return m.Start.Shard == mismatch.Start.Shard }) {
			s.Logger.Info("replicas of a shard agree again", "shard", mismatch.Start.Shard)
		}
	}
	return s.updateScrubFile(func(file *scrubFile) { file.Mismatches, file.Settled = verdict.Mismatches, verdict.Settled })
}

// reportNewMismatches logs and counts the mismatches that the scrub file lacks.
func (s *Scrubber) reportNewMismatches(mismatches []shardMismatch) {
	for _, mismatch := range mismatches {
		if !slices.ContainsFunc(s.file.Load().Mismatches, mismatch.isSameFault) {
			s.mismatchReportCount.Add(1)
			s.Logger.Error("replicas of a shard differ",
				"shard", mismatch.Start.Shard, "differing_replicas", mismatch.Replicas, "has_majority", mismatch.HasMajority, "slot", mismatch.Slot)
		}
	}
}
