package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// The result of a DeletePrefix has a count and no versions. For each key of the history in its range, the checker derives the access
// from the last write before its position: it removes that version, or reads an absence. Where positions do not
// determine that write, it counts as a removal with an unknown outcome.

// prefixDeletion is a DeletePrefix that has or may have applied, with bounds on the keys that it has removed.
type prefixDeletion struct {
	call                        uint32
	prefix                      string
	isCommitted                 bool
	deletedCount                int64
	certainCount, possibleCount atomic.Int64
}

// getDeletedRange returns the keys of which a DeletePrefix leaves none, or may leave none if its outcome is unknown.
func (o *operation) getDeletedRange() (low, high string) {
	if o.more {
		return o.key, o.outputKey + "\x00"
	}
	return o.key, getPrefixEnd(o.key)
}

// collectDeletions adds the ranges of the DeletePrefix operations of a call.
func collectDeletions(ranges *shuffler[scanRange], r *record, call uint32, bucketCount int) error {
	for i := range r.operations {
		o := &r.operations[i]
		if o.kind != txn.DeletePrefix {
			continue
		}
		tag, ok := topology.GetHashTag(o.key)
		if !ok {
			return fmt.Errorf("deleted prefix %q has no hash tag", o.key)
		}
		if low, high := o.getDeletedRange(); r.failure == txn.FailureNone && low < high {
			deletion := &prefixDeletion{call: call, prefix: strings.Clone(o.key), isCommitted: r.hasOutputs(), deletedCount: o.sum}
			tagHash := getHash(getBytes(tag))
			ranges.addItem(&scanRange{low: deletion.prefix, high: high, tagHash: tagHash, deletion: deletion}, getTagBucket(tagHash, bucketCount))
		}
	}
	return nil
}

// applyDeletion checks the output of a DeletePrefix, and removes the keys in its range that the request names.
func (e *evaluator) applyDeletion(o *operation) error {
	switch limit := int64(cmp.Or(o.limit, txn.MaxDeletedKeys)); {
	case o.sum < 0 || o.sum > limit:
		return fmt.Errorf("it removes %d keys, its limit is %d", o.sum, limit)
	case o.more != (o.outputKey != "") || o.more && (o.limit == 0 || !strings.HasPrefix(o.outputKey, o.key)):
		return fmt.Errorf("more is %t and the last key is %q, expected a key in the range exactly if a limit has left further ones", o.more, o.outputKey)
	case o.more && o.sum < limit && o.sum*txn.MaxKeyBytes < txn.MaxScanBytes:
		return errors.New("it stops before either limit")
	}
	// That a further key existed at this very moment is not checked.
	e.isPartial = e.isPartial || o.more
	low, high := o.getDeletedRange()
	for i := range e.states {
		if s := &e.states[i]; s.key >= low && s.key < high {
			s.deleteValue()
		}
	}
	return nil
}

// deriveDeletions returns the accesses of the deletions that cover one key and do not name it, and adds the key to their counts.
// t.absenceReads must hold those of the scans.
func (t *timeline) deriveDeletions(accesses []*access) (derived []*access) {
	c := t.checker
	deletions := c.scans.getDeletions(accesses[0].segment)
	if len(deletions) == 0 {
		return nil
	}
	var writes []*access
	isExact, named := !c.options.AllowMissingCalls, map[uint32]*access{}
	// A scan of the same request shows the version.
	scannedVersions := map[uint32]uint64{}
	for _, call := range t.absenceReads {
		scannedVersions[call] = 0
	}
	for _, a := range accesses {
		if !a.isRow {
			named[a.call] = a
		} else if !a.isKeyOnly() {
			scannedVersions[a.call] = a.before
		}
		if isExact = isExact && !a.isUnknown; a.before != a.after {
			writes, isExact = append(writes, a), isExact && !c.positions[a.call].IsZero()
		}
	}
	var unnamed []*prefixDeletion
	for _, deletion := range deletions {
		if a := named[deletion.call]; a == nil && c.roles[deletion.call] != roleIgnored {
			unnamed, isExact = append(unnamed, deletion), isExact && !c.positions[deletion.call].IsZero()
		} else if a != nil && a.before != 0 {
			deletion.certainCount.Add(1)
			deletion.possibleCount.Add(1)
		}
	}
	slices.SortFunc(writes, func(a, b *access) int { return c.positions[a.call].Compare(c.positions[b.call]) })
	slices.SortFunc(unnamed, func(a, b *prefixDeletion) int {
		return cmp.Or(c.positions[a.call].Compare(c.positions[b.call]), cmp.Compare(a.call, b.call))
	})
	version, isVersionKnown := uint64(0), !c.options.AllowInitialData && !accesses[0].isAppended
	for _, deletion := range unnamed {
		for ; len(writes) > 0 && c.positions[writes[0].call].Compare(c.positions[deletion.call]) < 0; writes = writes[1:] {
			version, isVersionKnown = writes[0].after, true
		}
		scanned, isScanned := scannedVersions[deletion.call]
		if isScanned {
			version = scanned
		}
		a := &access{keyReference: keyReference{call: deletion.call}, effect: effectDelete, isUnknown: !isScanned && (!isExact || !isVersionKnown)}
		if a.isUnknown {
			c.partialCheckCount.Add(1)
			deletion.possibleCount.Add(1)
		} else if a.before, version = version, 0; a.before != 0 {
			deletion.certainCount.Add(1)
			deletion.possibleCount.Add(1)
		}
		derived = append(derived, a)
	}
	return derived
}

// checkDeletedCounts follows deriveDeletions for all keys.
func (c *checker) checkDeletedCounts() error {
	for i := range c.scans {
		for _, d := range c.scans[i].deletions {
			certain, possible := d.certainCount.Load(), d.possibleCount.Load()
			if d.isCommitted && c.roles[d.call] != roleIgnored && (d.deletedCount < certain || d.deletedCount > possible && !c.mayLackKeys(d.prefix)) {
				message := fmt.Sprintf("a call removed %d keys with prefix %q, but %d to %d existed at its position", d.deletedCount, d.prefix, certain, possible)
				return c.newViolation(KindValue, message, d.call)
			}
		}
	}
	return nil
}
