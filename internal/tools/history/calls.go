package history

import (
	"cmp"
	"fmt"
	"math"

	"github.com/forestamp/forestamp/internal/txn"
)

// role is what a call contributes. One call of a write request represents its
// transaction; the others are ignored, as are calls that show nothing.
type role uint8

const (
	roleIgnored role = iota
	roleUnknown
	roleCommitted
	roleRejected
	roleRead
	roleCount
)

// The times before and after every call.
const (
	minTime = math.MinInt64
	maxTime = math.MaxInt64
	// maxUncertainty and maxRecordedTime keep widened intervals from overflowing.
	maxUncertainty  = 1 << 55
	maxRecordedTime = maxTime - 2*maxUncertainty
)

// requestEntry is a call that may share its request with others.
type requestEntry struct {
	requestHash, resultHash uint64
	call                    uint32
	readOnly                bool
}

// blockSummary holds the totals of one block.
type blockSummary struct {
	moveCount, accessCount int64
	notCommittedCount      int
	appendedPrefixes       []string // Of the puts with a position and an unknown outcome.
}

// mergeCalls assigns each call its role and interval, indexes the
// scans, and returns an estimate of the number of accesses.
func (c *checker) mergeCalls() (accessCount int64, err error) {
	c.firstCalls, c.firstVariables = make([]uint32, len(c.blocks)+1), make([]uint32, len(c.blocks)+1)
	callCount := 0
	for i, b := range c.blocks {
		if callCount += b.callCount; callCount > maxCallCount {
			return 0, fmt.Errorf("the history has more than %d calls", maxCallCount)
		}
		if uncertainty := b.source.ClockUncertainty; uncertainty < 0 || uncertainty > maxUncertainty {
			return 0, fmt.Errorf("source %q has clock uncertainty %v, expected 0 to 1 year", b.source.Name, uncertainty)
		}
		c.firstCalls[i+1] = uint32(callCount)
	}
	c.report.CallCount = callCount
	c.roles, c.starts, c.ends = make([]role, callCount), make([]int64, callCount), make([]int64, callCount)
	c.positions, c.appendedPrefixes = make([]txn.Position, callCount), make(map[string]bool)

	bucketCount := getBucketCount(int64(callCount))
	entries, summaries := make([]bucketedItems[requestEntry], len(c.blocks)), make([]blockSummary, len(c.blocks))
	ranges := make([]bucketedItems[scanRange], len(c.blocks))
	if err := c.runTasks(len(c.blocks), func(w *worker, blockIndex int) (err error) {
		summaries[blockIndex], err = c.summarizeBlock(w, blockIndex, bucketCount)
		entries[blockIndex], ranges[blockIndex] = w.requests.takeItems(bucketCount), w.scans.takeItems(bucketCount)
		return err
	}); err != nil {
		return 0, err
	}
	variableCount := int64(1) // Variable 0 means none.
	c.firstVariables[0] = 1
	for i, summary := range summaries {
		if variableCount += summary.moveCount; variableCount > math.MaxUint32 {
			return 0, fmt.Errorf("the history has more than %d moves", uint32(math.MaxUint32))
		}
		c.firstVariables[i+1] = uint32(variableCount)
		accessCount += summary.accessCount
		c.report.NotCommittedCount += summary.notCommittedCount
		for _, prefix := range summary.appendedPrefixes {
			c.appendedPrefixes[prefix] = true
		}
	}
	if err := c.buildScanIndex(ranges, bucketCount); err != nil {
		return 0, err
	}
	err = c.runTasks(bucketCount, func(w *worker, bucket int) error {
		return w.requests.visitGroups(entries, bucket, func(e *requestEntry) uint64 { return e.requestHash }, c.mergeRequest)
	})
	var counts [roleCount]int
	for _, callRole := range c.roles {
		counts[callRole]++
	}
	c.report.CommittedCount, c.report.RejectedCount = counts[roleCommitted], counts[roleRejected]
	c.report.ReadCount, c.report.UnknownCount = counts[roleRead], counts[roleUnknown]
	return accessCount, err
}

func (c *checker) summarizeBlock(w *worker, blockIndex, bucketCount int) (summary blockSummary, err error) {
	uncertainty := int64(c.blocks[blockIndex].source.ClockUncertainty)
	err = c.visitCalls(w, blockIndex, func(r *record, call, _ uint32) error {
		summary.moveCount += int64(r.moveCount)
		if r.outcome == outcomeNotCommitted {
			summary.notCommittedCount++
			return nil
		}
		hasResult := r.outcome == outcomeResult
		if r.start < -maxRecordedTime || hasResult && (r.end < r.start || r.end > maxRecordedTime) {
			return fmt.Errorf("%s starts at %d ns and ends at %d ns, which is not a valid interval", c.getCallName(call), r.start, r.end)
		}
		c.roles[call], c.starts[call], c.ends[call] = r.getRole(), r.start-uncertainty, maxTime
		if hasResult {
			c.ends[call], c.positions[call] = r.end+uncertainty, r.position
			summary.accessCount += int64(len(r.versions) + len(r.rows))
			if err := c.addSnapshotRead(r, call); err != nil {
				return err
			}
		} else {
			summary.accessCount += int64(len(r.operations)) + int64(r.moveCount)
		}
		if r.id != (txn.RequestID{}) {
			entry := requestEntry{getHash(r.encodedRequest), getHash(r.encodedResult), call, r.readOnly}
			w.requests.addItem(&entry, getBucket(r.encodedRequest, bucketCount))
		}
		summary.appendedPrefixes = r.appendUnknownPrefixes(summary.appendedPrefixes)
		if err := cmp.Or(collectScans(&w.scans, r, call, bucketCount), collectCounts(&w.scans, r, call, bucketCount), collectDeletions(&w.scans, r, call, bucketCount)); err != nil {
			return fmt.Errorf("%s: %w", c.getCallName(call), err)
		}
		return nil
	})
	return summary, err
}

func (r *record) getRole() role {
	switch {
	case r.outcome != outcomeResult && r.readOnly:
		return roleIgnored
	case r.outcome != outcomeResult:
		return roleUnknown
	case r.readOnly:
		return roleRead
	case r.failure != txn.FailureNone:
		return roleRejected
	}
	return roleCommitted
}

// mergeRequest merges the calls of one request. The transaction can take effect
// from the earliest start, and does so before the earliest result. Reads are not
// deduplicated, so each keeps its own start.
func (c *checker) mergeRequest(group []*requestEntry) error {
	if len(group) == 1 {
		return nil
	}
	start, first := int64(maxTime), group[0]
	for _, entry := range group {
		start = min(start, c.starts[entry.call])
		if c.ends[entry.call] < c.ends[first.call] {
			first = entry
		}
	}
	for _, entry := range group {
		if entry.readOnly {
			continue
		}
		if c.starts[entry.call] = start; entry == first {
			continue
		}
		if c.roles[entry.call] != roleUnknown && entry.resultHash != first.resultHash {
			return c.newViolation(KindDuplicate, "two calls of one request have different results", first.call, entry.call)
		}
		c.roles[entry.call] = roleIgnored
	}
	return nil
}
