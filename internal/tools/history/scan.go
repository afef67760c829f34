package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A scan is a read of each of its rows, and a read of absence of every other key
// of the history in the range that it covers. The evaluator emits the former.
// The latter are not materialized: each access carries the segment of the key
// space in which its key lies, and the timeline adds a read of absence for each
// scan that covers the segment and did not return the key.

// scanRange is the range of keys from low to before high that a scan covers.
type scanRange struct {
	low, high string
	tagHash   uint64
	call      uint32
	count     *countCheck     // Set if it is the range of a count condition, which reads no absence.
	deletion  *prefixDeletion // Set if it is that of a DeletePrefix.
}

// getCoveredRange returns the keys about which the result of a scan is complete.
func (o *operation) getCoveredRange() (low, high string) {
	if low, high = max(o.key, o.target+"\x00"), getPrefixEnd(o.key); o.endBefore != "" {
		high = min(high, o.endBefore)
	}
	switch {
	case !o.more || len(o.rows) == 0:
		return low, high
	case o.reverse:
		return o.rows[len(o.rows)-1].key, high
	}
	return low, o.rows[len(o.rows)-1].key + "\x00"
}

func getPrefixEnd(prefix string) string {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff { // The prefix contains a hash tag, so this ends.
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return string(end)
}

// collectScans adds the ranges of the scans of a call.
func collectScans(ranges *shuffler[scanRange], r *record, call uint32, bucketCount int) error {
	for i := range r.operations {
		o := &r.operations[i]
		if o.kind != txn.Scan {
			continue
		}
		tag, ok := topology.GetHashTag(o.key)
		if !ok {
			return fmt.Errorf("scan prefix %q has no hash tag", o.key)
		}
		if low, high := o.getCoveredRange(); r.hasOutputs() && low < high {
			tagHash := getHash(getBytes(tag))
			ranges.addItem(&scanRange{low: strings.Clone(low), high: strings.Clone(high), tagHash: tagHash, call: call}, getTagBucket(tagHash, bucketCount))
		}
	}
	return nil
}

func getTagBucket(tagHash uint64, bucketCount int) int {
	return int(tagHash >> 32 % uint64(bucketCount))
}

// scanIndex maps a key to the scans that cover it. It has one element per bucket
// of hash tags, or none if the history has no scans.
type scanIndex []scanBucket

type scanBucket struct {
	// partitions maps the hash of a tag to its part of boundaries.
	partitions map[uint64][2]uint32
	// Segment i holds the keys from boundaries[i] to before boundaries[i+1], and
	// calls[i] the call of each scan that covers it, in order.
	boundaries []string
	calls      [][]uint32
	// counts holds all count conditions, and segmentCounts those that cover each segment.
	counts        []*countCheck
	segmentCounts [][]*countCheck
	// deletions and segmentDeletions are the same for DeletePrefix.
	deletions        []*prefixDeletion
	segmentDeletions [][]*prefixDeletion
}

func (c *checker) buildScanIndex(ranges []bucketedItems[scanRange], bucketCount int) error {
	if !slices.ContainsFunc(ranges, func(b bucketedItems[scanRange]) bool { return len(b.items) > 0 }) {
		return nil
	}
	c.scans = make(scanIndex, bucketCount)
	return c.runTasks(bucketCount, func(w *worker, bucket int) error {
		c.scans[bucket].partitions = make(map[uint64][2]uint32)
		return w.scans.visitGroups(ranges, bucket, func(r *scanRange) uint64 { return r.tagHash }, c.scans[bucket].addPartition)
	})
}

func (b *scanBucket) addPartition(ranges []*scanRange) error {
	first := len(b.boundaries)
	for _, r := range ranges {
		b.boundaries = append(b.boundaries, r.low, r.high)
	}
	slices.Sort(b.boundaries[first:])
	boundaries := slices.Compact(b.boundaries[first:])
	b.boundaries = b.boundaries[:first+len(boundaries)]
	b.calls = append(b.calls, make([][]uint32, len(boundaries))...)
	b.segmentCounts = append(b.segmentCounts, make([][]*countCheck, len(boundaries))...)
	b.segmentDeletions = append(b.segmentDeletions, make([][]*prefixDeletion, len(boundaries))...)
	b.partitions[ranges[0].tagHash] = [2]uint32{uint32(first), uint32(len(b.boundaries))}
	for _, r := range ranges {
		if r.count != nil {
			b.counts = append(b.counts, r.count)
		} else if r.deletion != nil {
			b.deletions = append(b.deletions, r.deletion)
		}
		for i, _ := slices.BinarySearch(boundaries, r.low); boundaries[i] != r.high; i++ {
			switch {
			case r.count != nil:
				b.segmentCounts[first+i] = append(b.segmentCounts[first+i], r.count)
			case r.deletion != nil:
				b.segmentDeletions[first+i] = append(b.segmentDeletions[first+i], r.deletion)
			default:
				b.calls[first+i] = append(b.calls[first+i], r.call)
			}
		}
	}
	return nil
}

// findSegment returns the number of the segment of key, or 0 if it is in none.
func (s scanIndex) findSegment(key string) uint32 {
	if len(s) == 0 {
		return 0
	}
	tag, ok := topology.GetHashTag(key)
	if !ok {
		return 0
	}
	tagHash := getHash(getBytes(tag))
	bucket := getTagBucket(tagHash, len(s))
	span := s[bucket].partitions[tagHash]
	count, isBoundary := slices.BinarySearch(s[bucket].boundaries[span[0]:span[1]], key)
	if isBoundary {
		count++
	}
	if count == 0 {
		return 0
	}
	return (span[0]+uint32(count))*uint32(len(s)) + uint32(bucket)
}

// getScanCalls returns the call of each scan that covers a segment.
func (s scanIndex) getScanCalls(segment uint32) []uint32 {
	if segment == 0 {
		return nil
	}
	return s[segment%uint32(len(s))].calls[segment/uint32(len(s))-1]
}

// getCounts returns the count conditions that cover a segment.
func (s scanIndex) getCounts(segment uint32) []*countCheck {
	if segment == 0 {
		return nil
	}
	return s[segment%uint32(len(s))].segmentCounts[segment/uint32(len(s))-1]
}

// getDeletions returns the DeletePrefix operations that cover a segment.
func (s scanIndex) getDeletions(segment uint32) []*prefixDeletion {
	if segment == 0 {
		return nil
	}
	return s[segment%uint32(len(s))].segmentDeletions[segment/uint32(len(s))-1]
}

// appendScanAbsences appends the calls with a scan that covers the key of
// accesses and did not return it. A call that names the key is left out: the
// evaluator has compared its scans with that access.
func (c *checker) appendScanAbsences(absenceReads []uint32, accesses []*access) []uint32 {
	for calls := c.scans.getScanCalls(accesses[0].segment); len(calls) > 0; {
		call, missingCount, isNamed := calls[0], 0, false
		for ; len(calls) > 0 && calls[0] == call; calls = calls[1:] {
			missingCount++
		}
		for ; len(accesses) > 0 && accesses[0].call <= call; accesses = accesses[1:] {
			if a := accesses[0]; a.call == call && a.isRow {
				missingCount--
			} else if a.call == call {
				isNamed = true
			}
		}
		if missingCount > 0 && !isNamed && c.roles[call] != roleIgnored {
			absenceReads = append(absenceReads, call)
		}
	}
	return absenceReads
}

// applyScan checks the rows of a scan against its range, its limits and the keys
// that the request names.
func (e *evaluator) applyScan(o *operation) error {
	if !e.record.hasOutputs() {
		return nil
	}
	if err := checkScanSize(o); err != nil {
		return err
	}
	// That a further key existed at this very moment is not checked.
	e.isPartial = e.isPartial || o.more
	for i := range o.rows {
		r := &o.rows[i]
		if i > 0 && o.compareKeys(o.rows[i-1].key, r.key) >= 0 || !o.containsKey(r.key) || r.version == 0 && !o.keysOnly {
			return fmt.Errorf("row %q with version %d is absent, out of order or outside the range", r.key, r.version)
		}
		if o.keysOnly && (r.version != 0 || r.value != computeDigest(nil)) {
			return fmt.Errorf("row %q has a value or a version, but the scan has keys_only", r.key)
		}
		e.isPartial = e.isPartial || o.keysOnly || r.value.tag&nonCanonicalFlag != 0
	}
	for i := range e.states {
		s := &e.states[i]
		switch found, isCovered := o.findRow(s.key); {
		case !isCovered:
		case (found != nil) != (s.before != 0):
			return fmt.Errorf("the scan has a row for key %q: %t, but the rest of the request reads version %d", s.key, found != nil, s.before)
		case found != nil && !o.keysOnly && found.version != s.before:
			return fmt.Errorf("the scan reads key %q at version %d, the rest of the request at version %d", s.key, found.version, s.before)
		}
	}
	return nil
}

func (o *operation) containsKey(key string) bool {
	return strings.HasPrefix(key, o.key) && key > o.target && (o.endBefore == "" || key < o.endBefore)
}

// compareKeys is negative if a scan returns a before b.
func (o *operation) compareKeys(a, b string) int {
	if o.reverse {
		a, b = b, a
	}
	return strings.Compare(a, b)
}

// findRow returns the row of key, or nil, and whether the scan covers the key.
func (o *operation) findRow(key string) (_ *row, isCovered bool) {
	if !o.containsKey(key) {
		return nil, false
	}
	index, found := slices.BinarySearchFunc(o.rows, key, func(r row, key string) int { return o.compareKeys(r.key, key) })
	if found {
		return &o.rows[index], true
	}
	return nil, !o.more || index < len(o.rows)
}

func checkScanSize(o *operation) error {
	limit, rowCount := o.limit, uint64(len(o.rows))
	if limit == 0 {
		limit = txn.DefaultScanRows
	}
	switch {
	case rowCount > limit:
		return fmt.Errorf("the scan returns %d rows, its limit is %d", rowCount, limit)
	case !o.more || rowCount == limit:
		return nil
	case rowCount == 0:
		return errors.New("the scan returns no rows, but reports further ones")
	}
	byteCount := 0
	for i := range o.rows {
		if o.rows[i].value.tag&nonCanonicalFlag != 0 {
			return nil // The length of the value is not recorded.
		}
		byteCount += len(o.rows[i].key) + o.rows[i].value.getLength()
	}
	if byteCount < txn.MaxScanBytes {
		return fmt.Errorf("the scan stops after %d rows and %d bytes, before either limit", rowCount, byteCount)
	}
	return nil
}
