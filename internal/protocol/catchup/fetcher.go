package catchup

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// An active replica fetches records if a peer has applied fetchLag more than it has started.
	fetchLag     = state.Slot(300 * time.Millisecond / state.SlotWidth)
	pollInterval = 100 * time.Millisecond
	// initialSpan is short, so that the first requests open the connections of all peers at once.
	initialSpan = fetchLag / 8
	// idleSpanFactor lets a few empty answers cover the decades before a cluster's first slot.
	idleSpanFactor = 8
	maxSpan        = 1 << 40
	// answerFill is the expected size of an answer, relative to its limit. One that reaches the limit
	// needs a second request, and all later answers wait a round trip for that.
	answerFill = 0.5
)

// Position is the state of execution, on which the need for records depends.
type Position struct {
	wire.Progress
	// Every attempt up to Executed is resolved or deferred.
	Executed state.Slot
	// Deferred is the oldest slot with a deferred attempt for which records are needed now, or 0.
	Deferred state.Slot
	// IsStalled is set if Executed is not expected to advance without records.
	IsStalled bool
	// IsReading is set while records would only discard reads that this region must answer.
	IsReading bool
}

// Fetcher requests slot records from all peers of the group at once, or a snapshot if none has
// them. It is a part of protocol.RoleExecution, unless NewLogFetcher has returned it.
type Fetcher struct {
	context  *protocol.Context
	isForLog bool
	// fetches holds adjacent ranges of slots in order. The parts of the first move to the Buffer.
	fetches []fetch
	Buffer
	// span is the number of slots in a request.
	span    state.Slot
	sources [topology.MaxRegionCount]source
	// unansweredSince is, by region, the time of the first request since that peer last answered or was not heard, or 0.
	unansweredSince [topology.MaxRegionCount]time.Duration
	// hasAnswer is set if a fetch has ended since the last Poll.
	hasAnswer             bool
	pollTimer, probeTimer protocol.Timer
	probedSlot            state.Slot

	contradictedRegions protocol.ContradictedRegions
	excludedUntil       time.Duration

	pacer    pacer
	snapshot snapshotState
}

// fetch is a request for the records in (start, through], of which those through after have arrived.
type fetch struct {
	start, after, through state.Slot
	// isForDeferred is set if only a peer that has resolved the first slot is useful.
	isForDeferred bool
	parts         []*wire.Records
	// fragments holds the entries through afterID of the slot that follows after.
	fragments []state.SlotRecord
	afterID   wire.AttemptID
	// The current answer has had receivedBytes so far, from firstSlot on.
	receivedBytes int
	firstSlot     state.Slot

	region    int // Of the last request.
	sentAt    time.Duration
	deadline  time.Duration // 0 unless a request is outstanding.
	sendCount int
}

func (f *fetch) isComplete() bool { return f.after >= f.through }

func (f *fetch) isObsolete(position *Position) bool {
	if f.isForDeferred {
		return position.Resolved > f.after
	}
	return position.Executed > f.after
}

// NewFetcher returns an idle Fetcher that shares context with execution.
func NewFetcher(context *protocol.Context) *Fetcher {
	return &Fetcher{context: context, span: initialSpan}
}

// getAnswerBytes returns the size at which an answer ends.
func (f *Fetcher) getAnswerBytes() int {
	share := protocol.EarlyReportShare
	if f.isForLog { // It often has one source, whose answers should fill the window.
		share += protocol.EvaluatorShare + protocol.LargeReadShare
	}
	return min(f.context.GetQueueBytes(share), maxSourceBytes) / maxSourceFetchCount
}

// getMaxFetchCount bounds the answers that are in flight or wait in memory. A replica that is far behind
// lends them the memory of its evaluator and of large reads, which covers the bandwidth-delay product.
func (f *Fetcher) getMaxFetchCount() int {
	windowBytes := f.context.GetQueueBytes(protocol.EarlyReportShare) / 2
	if f.context.View.Stage != wire.Active || f.isForLog {
		windowBytes += f.context.GetQueueBytes(protocol.EvaluatorShare + protocol.LargeReadShare)
	}
	return windowBytes / f.getAnswerBytes()
}

// MayExecute reports whether execution should queue slot from its own log. A replica that is not
// active leaves old slots to the records: they are cheaper, and the other groups' reports are gone.
func (f *Fetcher) MayExecute(slot state.Slot) bool {
	view := f.context.View
	if view.Stage == wire.Active {
		return true
	}
	peerSlot := view.GetPeerSlot()
	return peerSlot != 0 && peerSlot <= slot+fetchLag+state.GetEndedSlot(view.GetMaxRoundTrip())
}

// Poll requests records if position trails the peers, or a snapshot if no peer has them.
func (f *Fetcher) Poll(getPosition func() Position) {
	isDue := f.pollTimer.Fire(f.context, pollInterval)
	if f.snapshot.isCopying || !isDue && !f.hasAnswer {
		return
	}
	f.hasAnswer = false
	f.renewExclusion()
	f.forgetOldRequests()
	f.pacer.observeLag(f.context)
	position := getPosition()
	if f.snapshot.isRequired {
		if f.context.View.Stage != wire.Joining { // It has heard the peers that can be sources.
			f.requestSnapshot(&fetch{after: position.Applied}, &position)
		}
		return
	}
	if f.context.View.GetPeerSlot() == 0 { // No peer is heard. The fetches stay, because their answers may outlast the outage.
		if len(f.fetches) > 0 && f.fetches[0].isObsolete(&position) { // Execution continues on relay paths.
			f.fetches = nil
		}
		for index := range f.fetches {
			f.fetches[index].deadline, f.fetches[index].sendCount = 0, 0
		}
		return
	}
	if !position.IsReading && !f.planDeferredFetch(position.Deferred) {
		f.planFetches(&position, isDue)
	}
	for index := range f.fetches {
		if f.fetches[index].afterID != 0 && index > 0 { // Only one such slot is in memory at a time.
			continue
		}
		if next := f.fetches[index]; !next.isComplete() && !f.sendFetch(&f.fetches[index]) {
			if f.fetches = slices.Delete(f.fetches, index, len(f.fetches)); index == 0 && !f.isForLog && f.requestSnapshot(&next, &position) {
				return
			}
			break
		}
	}
	if len(f.fetches) == 0 {
		f.snapshot.holdsExecution = false
	}
}

// planDeferredFetch replaces all fetches by one from the deferred slot, and returns true, if a peer
// has resolved it. Fetched records may be waiting for the memory that it holds.
func (f *Fetcher) planDeferredFetch(deferred state.Slot) bool {
	if deferred == 0 || !slices.ContainsFunc(f.context.View.Peers[:], func(peer wire.Progress) bool { return peer.Resolved >= deferred }) {
		return false
	}
	if len(f.fetches) == 0 || !f.fetches[0].isForDeferred {
		f.fetches = []fetch{{start: deferred - 1, after: deferred - 1, through: f.context.View.GetPeerSlot(), isForDeferred: true}}
	}
	return true
}

func (f *Fetcher) planFetches(position *Position, isDue bool) {
	after, peerSlot := max(f.fetched, position.Executed), f.context.View.GetPeerSlot()
	if len(f.fetches) > 0 {
		after = f.fetches[len(f.fetches)-1].through
	}
	// A replica that is not active pulls no report, so only records supply those that it has missed.
	needsEverySlot := isDue && f.context.View.Stage != wire.Active || position.IsStalled && len(f.fetches) == 0
	if !needsEverySlot && peerSlot <= max(after, position.Awaited)+fetchLag {
		return
	}
	freeCount := f.getMaxFetchCount() - f.size/(f.getAnswerBytes()+1) - len(f.fetches)
	freeCount = f.pacer.limitFetchCount(f.context.Now, freeCount, f.span.GetEndTime(), answerFill*float64(f.getAnswerBytes()))
	f.fetches = f.appendFetches(f.fetches, after, peerSlot, len(f.fetches)+freeCount)
}

// appendFetches divides the first slots of (after, through] into spans, until there are maxCount fetches.
func (f *Fetcher) appendFetches(fetches []fetch, after, through state.Slot, maxCount int) []fetch {
	for ; after < through && len(fetches) < maxCount; after += f.span {
		fetches = append(fetches, fetch{start: after, after: after, through: min(through, after+f.span)})
	}
	return fetches
}

// HandleRecords accepts a part of the answer of a peer of the group.
func (f *Fetcher) HandleRecords(from topology.NodeID, part *wire.Records) {
	region := f.context.Layout.GetRegion(from)
	f.unansweredSince[region] = 0
	index := slices.IndexFunc(f.fetches, func(sent fetch) bool {
		return sent.after == part.After && sent.afterID == part.AfterID && !sent.isComplete()
	})
	if index < 0 || part.Through > f.fetches[index].through {
		return
	}
	answered := &f.fetches[index]
	if f.recordProgress(region, answered); part.Compacted {
		f.markCompacted(region, part.After)
		part = nil
	} else {
		part = answered.joinFragments(part)
	}
	if part == nil {
		f.hasAnswer, answered.deadline, answered.sendCount = true, 0, 0
		return
	}
	answered.parts, answered.after = append(answered.parts, part), part.Through
	if answered.receivedBytes == 0 && len(part.Records) > 0 {
		answered.firstSlot = part.Records[0].Slot
	}
	if answered.receivedBytes += getRecordsSize(part.Records); !part.More || answered.isComplete() {
		if region == answered.region && answered.deadline != 0 {
			f.sources[region] = source{answerCount: f.sources[region].answerCount + 1, latency: f.context.Now - answered.sentAt}
		}
		f.finishAnswer(index)
	}
	for len(f.fetches) > 0 {
		first := &f.fetches[0]
		for _, part := range first.parts {
			if f.snapshot.holdsExecution = false; first.isForDeferred && part.After == first.start { // It must not wait.
				f.discardParts()
			}
			f.addPart(part)
			f.snapshot.sourceWaitTimer = protocol.Timer{}
		}
		if first.parts = nil; !first.isComplete() {
			break
		}
		f.fetches = slices.Delete(f.fetches, 0, 1)
	}
}

// finishAnswer follows the last part of an answer, which may have ended at its size limit.
func (f *Fetcher) finishAnswer(index int) {
	answered := &f.fetches[index]
	// An idle period says nothing about the slots after it, and a short one little.
	span := 2 * float64(max(answered.after-answered.start, f.span/2))
	if answered.receivedBytes > 0 {
		bytesPerSlot := float64(answered.receivedBytes) / float64(1+answered.after-answered.firstSlot)
		span = min(span, answerFill*float64(f.getAnswerBytes())/bytesPerSlot)
	} else {
		span *= idleSpanFactor
	}
	f.span, f.hasAnswer = 1+state.Slot(min(span, maxSpan)), true
	if answered.deadline = 0; answered.isComplete() {
		return
	}
	// The remainder displaces the last fetches, whose answers would only wait for it.
	var rest []fetch
	if !answered.isForDeferred {
		rest = f.appendFetches(nil, answered.after, answered.through, f.getMaxFetchCount())
	}
	if len(rest) > 0 && rest[len(rest)-1].through == answered.through {
		rest = append(rest, f.fetches[index+1:]...)
	}
	answered.through = answered.after
	f.fetches = slices.Concat(f.fetches[:index+1], rest[:min(len(rest), max(f.getMaxFetchCount()-index, 0))])
}

// ProbeDeferredSlots asks the peers, in rotation, for the record of one of the slots that findSlot
// returns from (after, through]. They may have received a report just before its group went down.
// They then keep using the attempt's partitions, which fills this replica's backlog, and their
// Resolved does not show it while another attempt is deferred there.
func (f *Fetcher) ProbeDeferredSlots(findSlot func(after, through state.Slot) state.Slot) {
	if f.snapshot.isCopying || len(f.fetches) > 0 && f.fetches[0].isForDeferred || !f.probeTimer.Fire(f.context, pollInterval) {
		return
	}
	if f.probedSlot = findSlot(f.probedSlot, f.context.View.GetPeerSlot()); f.probedSlot != 0 {
		f.context.SendToGroupPeers(protocol.RoutePaced, &wire.RecordRequest{After: f.probedSlot - 1, Through: f.probedSlot, MaxBytes: 1})
	}
}
