package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A count condition and a row of a scan with keysOnly show no version, so no dependency can be derived from
// them. They are compared with the keys that exist at their position, as far as the writes of those have positions.

// countCheck is a count condition whose outcome is known, with bounds on the keys that exist at its position.
type countCheck struct {
	call                        uint32
	prefix                      string
	bound                       int64
	isSatisfied                 bool
	certainCount, possibleCount atomic.Int64
}

// collectCounts adds the ranges of the count conditions that a call has evaluated.
func collectCounts(ranges *shuffler[scanRange], r *record, call uint32, bucketCount int) error {
	if r.outcome != outcomeResult || r.failure == txn.FailureReadTooLarge {
		return nil
	}
	for i := range r.conditions {
		c, hasFailed := &r.conditions[i], r.failure == txn.FailureCondition && int64(i) == r.failedIndex
		if c.kind == txn.CountAtMost {
			tag, ok := topology.GetHashTag(c.key)
			if !ok {
				return fmt.Errorf("count prefix %q has no hash tag", c.key)
			}
			count, tagHash := &countCheck{call: call, prefix: strings.Clone(c.key), bound: c.integer, isSatisfied: !hasFailed}, getHash(getBytes(tag))
			ranges.addItem(&scanRange{low: count.prefix, high: getPrefixEnd(c.key), tagHash: tagHash, count: count}, getTagBucket(tagHash, bucketCount))
		}
		if hasFailed {
			break
		}
	}
	return nil
}

// checkCounts follows checkExistence for all keys.
func (c *checker) checkCounts() error {
	for i := range c.scans {
		for _, count := range c.scans[i].counts {
			if certain := count.certainCount.Load(); count.isSatisfied && certain > count.bound {
				message := fmt.Sprintf("a call found at most %d keys with prefix %q, but at least %d existed at its position", count.bound, count.prefix, certain)
				return c.newViolation(KindValue, message, count.call)
			}
			if possible := count.possibleCount.Load(); !count.isSatisfied && possible <= count.bound && !c.mayLackKeys(count.prefix) {
				message := fmt.Sprintf("a call found over %d keys with prefix %q, but at most %d existed at its position", count.bound, count.prefix, possible)
				return c.newViolation(KindValue, message, count.call)
			}
		}
	}
	return nil
}

// mayLackKeys reports whether keys with prefix may exist that the history does not name.
func (c *checker) mayLackKeys(prefix string) bool {
	for appended := range c.appendedPrefixes {
		if strings.HasPrefix(appended, prefix) || strings.HasPrefix(prefix, appended) {
			return true
		}
	}
	return c.options.AllowInitialData || c.options.AllowMissingCalls
}

// appendUnknownPrefixes appends the keys to which the call appends a position that it does not have.
func (r *record) appendUnknownPrefixes(prefixes []string) []string {
	for i := range r.operations {
		if r.lacksKey(&r.operations[i]) {
			prefixes = append(prefixes, strings.Clone(r.operations[i].key))
		}
	}
	return prefixes
}

func (c *checker) mayBeAppended(key string) bool {
	return len(c.appendedPrefixes) > 0 && len(key) > txn.PositionTextBytes && c.appendedPrefixes[key[:len(key)-txn.PositionTextBytes]]
}

func (t *timeline) hasUnwrittenFirstVersion() bool {
	return len(t.versions) > 0 && t.versions[0].writer == nil
}

// existenceLog holds the known writes of a key, by position.
type existenceLog struct {
	positions []txn.Position // By call.
	writes    []*access
	// isOrdered is set if every known write has a position.
	isOrdered                            bool
	mayExistInitially                    bool
	hasUnknownCreator, hasUnknownRemoval bool
}

func (t *timeline) buildExistenceLog(accesses []*access) *existenceLog {
	options := &t.checker.options
	l := &existenceLog{
		positions: t.checker.positions, isOrdered: true, mayExistInitially: options.AllowInitialData || accesses[0].isAppended,
		hasUnknownCreator: t.hasUnknownCreator || options.AllowMissingCalls, hasUnknownRemoval: t.hasUnknownRemoval,
	}
	for _, a := range accesses {
		if a.before != a.after {
			l.writes, l.isOrdered = append(l.writes, a), l.isOrdered && !l.positions[a.call].IsZero()
		}
	}
	slices.SortFunc(l.writes, func(a, b *access) int {
		return cmp.Or(l.positions[a.call].Compare(l.positions[b.call]), cmp.Compare(a.call, b.call))
	})
	return l
}

// getExistence returns whether the key must, and whether it may, exist just before the position of call.
func (l *existenceLog) getExistence(call uint32) (isCertain, isPossible bool) {
	position := l.positions[call]
	if len(l.writes) > 0 && (!l.isOrdered || position.IsZero()) {
		return false, true
	}
	earlierCount := sort.Search(len(l.writes), func(i int) bool { return l.positions[l.writes[i].call].Compare(position) >= 0 })
	if earlierCount == 0 {
		return false, l.mayExistInitially || l.hasUnknownCreator
	}
	exists := l.writes[earlierCount-1].after != 0
	return exists && !l.hasUnknownRemoval, exists || l.hasUnknownCreator
}

// checkExistence checks the rows without a version of one key, and adds it to the counts that cover it.
func (t *timeline) checkExistence(accesses []*access) error {
	counts := t.checker.scans.getCounts(accesses[0].segment)
	if len(counts) == 0 && !slices.ContainsFunc(accesses, (*access).isKeyOnly) {
		return nil
	}
	log := t.buildExistenceLog(accesses)
	for _, count := range counts {
		isCertain, isPossible := log.getExistence(count.call)
		if isCertain {
			count.certainCount.Add(1)
		}
		if isPossible {
			count.possibleCount.Add(1)
		}
	}
	for _, a := range accesses {
		if a.isKeyOnly() {
			if _, isPossible := log.getExistence(a.call); !isPossible {
				return t.newViolation(KindUnexplained, "a scan returned the key, which did not exist at its position", a.call)
			}
		}
	}
	return nil
}
