package coordinator

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Only the regions that answer a read load its values, so the digests of package divergence do not cover it.
// The coordinator compares its results instead, and sends the hash of each report of a local read to another region, which answers only if its own differs.
// If they differ, it repeats the request as a write that changes no key: every replica evaluates that and stores its result, which the digests do cover.

const (
	// An answered read is kept for one to two periods, unless those of its period exceed maxAnsweredReadBytes.
	answeredReadPeriod      = 500 * time.Millisecond
	maxAnsweredReadBytes    = 2 << 20
	answeredReadMemoryBytes = 64
	minRecheckInterval      = 100 * time.Millisecond
	// The budget for comparing local reads while reads are short of capacity, in the cost of calls.
	comparedCostPerSecond, comparedBurstCost = 250, 250
	comparisonLimitHold                      = 5 * time.Second
)

// readComparison holds the recently answered reads.
type readComparison struct {
	generations   [2]answeredReads // Newest first.
	rotatedAt     time.Duration
	nextRecheckAt time.Duration
	budget        protocol.TokenBucket
	limitedUntil  time.Duration // A replica's refusal of a read makes the budget apply until then.
	recheckCount  int           // Of those without a reply.
}

type answeredReads struct {
	byRef    map[wire.Ref]answeredRead
	requests []byte
	// localReads holds the local reads whose comparisons have the IDs from firstID on.
	localReads []encodedRange
	firstID    uint64
}

type answeredRead struct {
	resultHash uint64
	encodedRange
}

// encodedRange is the position of a request in answeredReads.requests.
type encodedRange struct{ start, end int32 }

// recheckToken is the token of a call that the coordinator has itself submitted.
type recheckToken struct{}

// addRequest reports false if the request of plan does not fit.
func (a *answeredReads) addRequest(plan *txn.Plan) (encodedRange, bool) {
	start := len(a.requests)
	if start+plan.Size+answeredReadMemoryBytes*len(a.byRef) > maxAnsweredReadBytes {
		return encodedRange{}, false
	}
	a.requests = txn.AppendRequest(a.requests, &plan.Request)
	return encodedRange{int32(start), int32(len(a.requests))}, true
}

// addRead follows the first result of a logged attempt.
func (r *readComparison) addRead(plan *txn.Plan, ref wire.Ref, data []byte) {
	if !plan.ReadOnly {
		return
	}
	reads := &r.generations[0]
	if reads.byRef == nil {
		reads.byRef = map[wire.Ref]answeredRead{}
	}
	if encoded, isAdded := reads.addRequest(plan); isAdded {
		reads.byRef[ref] = answeredRead{xxhash.Sum64(data), encoded}
	}
}

func (c *Coordinator) compareReads(results *wire.Results) {
	generations := &c.reads.generations
	if len(generations[0].byRef)+len(generations[1].byRef) == 0 {
		return
	}
	var result wire.Result
	for reader := wire.NewReader(results.Data); reader.ReadResult(&result); {
		for i := 0; i < len(generations) && result.HasData() && result.RequestID == (txn.RequestID{}); i++ {
			if read, found := generations[i].byRef[result.Ref]; found && read.resultHash != xxhash.Sum64(result.Data) {
				delete(generations[i].byRef, result.Ref)
				c.recheckRead(result.Ref, generations[i].requests[read.start:read.end])
			}
		}
	}
}

// requestComparison follows the result of r, which has size bytes.
func (c *Coordinator) requestComparison(r *localRead, size int) {
	context, plan, reads := c.context, &r.call.plan, &c.reads.generations[0]
	if context.Layout.RegionCount == 1 {
		return
	}
	isLimited := c.localReads.isLimited(r) || context.Now < c.reads.limitedUntil
	var encoded encodedRange
	isCompared := size < protocol.LargeResultBytes &&
		(!isLimited || c.reads.budget.Take(context.Now, r.call.cost+size/costUnitBytes, comparedCostPerSecond, comparedBurstCost))
	if isCompared {
		encoded, isCompared = reads.addRequest(plan)
	}
	if !isCompared {
		context.Counters[protocol.ReadComparisonsMissed]++
		return
	}
	if len(reads.localReads) == 0 {
		reads.firstID = r.id << 32 // The IDs of reads start at random, so no answer to an earlier process counts.
	}
	id := reads.firstID + uint64(len(reads.localReads))
	reads.localReads = append(reads.localReads, encoded)
	for participant, group := range plan.Groups {
		part := &r.parts[participant]
		if replica, found := c.chooseComparedReplica(group, context.Layout.GetRegion(part.replica)); found {
			c.sendReadRequest(replica, plan, participant, wire.ReadRequest{ID: id, MinSlot: part.last, MaxWait: answeredReadPeriod, ExpectedHash: wire.HashReport(part.report)})
		} else {
			context.Counters[protocol.ReadComparisonsMissed]++
		}
	}
}

// chooseComparedReplica returns the first healthy replica of group after that in region. The nearest one could get the reads of all regions.
func (c *Coordinator) chooseComparedReplica(group, region int) (_ topology.NodeID, found bool) {
	layout := c.context.Layout
	for distance := 1; distance < layout.RegionCount; distance++ {
		if other := (region + distance) % layout.RegionCount; c.context.HasHealthyReplica(group, 1<<other) {
			return layout.GetNode(other, group), true
		}
	}
	return 0, false
}

// recheckLocalRead follows a wire.ReadDiffers.
func (c *Coordinator) recheckLocalRead(answer *wire.ReadAnswer) {
	for i := range c.reads.generations {
		reads := &c.reads.generations[i]
		if index := answer.ID - reads.firstID; index < uint64(len(reads.localReads)) {
			encoded := reads.localReads[index]
			c.recheckRead(wire.Ref{Slot: answer.Last, ID: wire.AttemptID(answer.ID)}, reads.requests[encoded.start:encoded.end])
		}
	}
}

func (c *Coordinator) recheckRead(ref wire.Ref, encoded []byte) {
	var request txn.Request
	c.context.Counters[protocol.ReadMismatches]++
	if c.context.Now < c.reads.nextRecheckAt || txn.DecodeRequest(&request, slices.Clone(encoded)) != nil {
		return
	}
	c.reads.nextRecheckAt = c.context.Now + minRecheckInterval
	c.submitOwnRequest(&request, uint64(ref.Slot), ref.ID)
}

// submitOwnRequest gives request an ID that derives from discriminator and cause, and submits it as a write whose reply no one awaits.
func (c *Coordinator) submitOwnRequest(request *txn.Request, discriminator uint64, cause wire.AttemptID) {
	request.ID = txn.NewRequestID(time.Unix(0, int64(c.context.ClusterTime)), discriminator, uint64(cause)<<2) // It drops the low 2 bits.
	c.reads.recheckCount++
	c.submitCall(&txn.Call{Token: recheckToken{}, Request: request})
}

// flushReads expires reads, and removes the answers to rechecks from those for the driver.
func (c *Coordinator) flushReads() {
	r := &c.reads
	if c.context.Now-r.rotatedAt >= answeredReadPeriod {
		reused := r.generations[1]
		clear(reused.byRef)
		r.generations, r.rotatedAt = [2]answeredReads{{byRef: reused.byRef, requests: reused.requests[:0], localReads: reused.localReads[:0]}, r.generations[0]}, c.context.Now
	}
	if r.recheckCount > 0 {
		replyCount := len(c.answers.Replies)
		c.answers.Stamps = slices.DeleteFunc(c.answers.Stamps, func(stamp txn.Stamp) bool { return stamp.Token == recheckToken{} })
		c.answers.Replies = slices.DeleteFunc(c.answers.Replies, func(reply txn.Reply) bool { return reply.Token == recheckToken{} })
		r.recheckCount -= replyCount - len(c.answers.Replies)
	}
}
