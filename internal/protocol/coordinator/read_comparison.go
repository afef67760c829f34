package coordinator

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Only the regions that answer a read load its values, so the digests of package divergence do not cover it.
// The coordinator compares its results instead, and sends the hash of each report of a local read to another region, which answers only if its own differs.
// rechecks.go acts on a difference.

const (
	// An answered read is kept for two to three periods, unless those of its period exceed maxAnsweredReadBytes.
	// That outlasts the other replica's waits for its slot and for its disk.
	answeredReadPeriod      = 500 * time.Millisecond
	maxAnsweredReadBytes    = 2 << 20
	answeredReadMemoryBytes = 64
	// The budget for comparing large local reads, or small ones while reads are short of capacity, in the cost of calls.
	comparedCostPerSecond, comparedBurstCost = 250, 250
	comparisonLimitHold                      = 5 * time.Second
)

// readComparison holds the recently answered reads.
type readComparison struct {
	generations  [3]answeredReads // Newest first.
	rotatedAt    time.Duration
	budget       protocol.TokenBucket
	limitedUntil time.Duration // A replica's refusal of a read makes the budget apply until then.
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

// encodedRange is the position of a request in answeredReads.requests, with what its encoding lacks.
type encodedRange struct {
	start, end   int32
	restoreEpoch uint64
}

// addRequest reports false if the request of plan does not fit.
func (a *answeredReads) addRequest(plan *txn.Plan) (encodedRange, bool) {
	start := len(a.requests)
	if start+plan.Size+answeredReadMemoryBytes*len(a.byRef) > maxAnsweredReadBytes {
		return encodedRange{}, false
	}
	a.requests = txn.AppendRequest(a.requests, &plan.Request)
	return encodedRange{int32(start), int32(len(a.requests)), plan.RestoreEpoch}, true
}

// addRead follows the first result of a logged attempt.
func (r *readComparison) addRead(plan *txn.Plan, ref wire.Ref, data []byte) {
	if !plan.ReadOnly || plan.Transfer != nil { // The encoding lacks a transfer.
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
	if len(generations[0].byRef)+len(generations[1].byRef)+len(generations[2].byRef) == 0 {
		return
	}
	var result wire.Result
	for reader := wire.NewReader(results.Data); reader.ReadResult(&result); {
		for i := 0; i < len(generations) && result.HasData(); i++ {
			if read, found := generations[i].byRef[result.Ref]; found && read.resultHash != xxhash.Sum64(result.Data) {
				delete(generations[i].byRef, result.Ref)
				c.queueRecheck(result.Ref, generations[i].requests[read.start:read.end], read.restoreEpoch)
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
	isLimited, cost := c.localReads.isLimited(r) || context.Now < c.reads.limitedUntil, r.call.cost+size/costUnitBytes
	var encoded encodedRange
	isCompared := !isLimited
	if isLarge := size >= protocol.LargeResultBytes; isLarge != isLimited { // A large read is never compared while reads are limited.
		isCompared = c.reads.budget.Take(context.Now, cost, comparedCostPerSecond, comparedBurstCost)
	}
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
			c.queueRecheck(wire.Ref{Slot: answer.Last, ID: wire.AttemptID(answer.ID)}, reads.requests[encoded.start:encoded.end], encoded.restoreEpoch)
		}
	}
}

// expireAnsweredReads starts a new generation once per answeredReadPeriod.
func (c *Coordinator) expireAnsweredReads() {
	r := &c.reads
	if c.context.Now-r.rotatedAt >= answeredReadPeriod {
		reused := r.generations[len(r.generations)-1]
		clear(reused.byRef)
		copy(r.generations[1:], r.generations[:])
		r.generations[0], r.rotatedAt = answeredReads{byRef: reused.byRef, requests: reused.requests[:0], localReads: reused.localReads[:0]}, c.context.Now
	}
}
