package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
)

// maxNestingDepth bounds the search for a misplaced backup. It covers names such as YEAR/MONTH/DAY/HOUR.
const maxNestingDepth = 3

// base is a directory with a backup of the archive's cluster.
type base struct {
	name string
	// manifest is of one of its groups unless isComplete is set.
	manifest   *backup.Manifest
	isComplete bool
	// problem is why manifest is nil. Both are nil while the first file is being written.
	problem error
}

func (b base) isVerified() bool { return b.isComplete && b.manifest.CheckShards() == nil }

// Catalog is a listing of an archive. It has read no file but the manifests.
type Catalog struct {
	*Archive
	// Problems describes the directories of bases that are damaged, unreadable or of another cluster.
	Problems []error

	bases    []base    // By ascending slot.
	segments []segment // By ascending first slot. They overlap if several archivers have run.
	spans    []slotRange
	// unreadableNames lists the bases whose manifests the storage has not delivered.
	unreadableNames []string
}

func (a *Archive) getBasePath(name string) string {
	return objectstore.JoinPath(a.Location, basesDirectoryName, name)
}

// ReadCatalog lists the bases and the changes.
func (a *Archive) ReadCatalog(ctx context.Context) (*Catalog, error) {
	c := &Catalog{Archive: a}
	bases, err := a.readBases(ctx)
	if err != nil {
		return nil, err
	}
	for _, b := range bases {
		c.addBase(b)
	}
	slices.SortStableFunc(c.bases, func(a, b base) int { return cmp.Compare(a.manifest.Slot, b.manifest.Slot) })
	hours, err := a.listHours(ctx)
	if err == nil {
		c.segments, err = a.listSegments(ctx, hours)
	}
	for _, s := range c.segments {
		c.spans = appendRange(c.spans, s.slotRange)
	}
	return c, err
}

// appendRange adds next to the disjoint ranges, none of which begins later.
func appendRange(ranges []slotRange, next slotRange) []slotRange {
	if last := len(ranges) - 1; last >= 0 && next.after <= ranges[last].through {
		ranges[last].through = max(ranges[last].through, next.through)
		return ranges
	}
	return append(ranges, next)
}

// readBases returns an element for each name in the directory of the bases. An unreadable one does not hide the others.
func (a *Archive) readBases(ctx context.Context) ([]base, error) {
	names, err := objectstore.ListNames(ctx, a.getBasePath(""))
	if err != nil {
		return nil, err
	}
	var readers errgroup.Group
	readers.SetLimit(requestConcurrency)
	bases := make([]base, len(names))
	for index, name := range names {
		readers.Go(func() error {
			bases[index] = a.readBase(ctx, name)
			return context.Cause(ctx)
		})
	}
	return bases, readers.Wait()
}

func (a *Archive) readBase(ctx context.Context, name string) base {
	path := a.getBasePath(name)
	manifest, err := backup.ReadManifest(ctx, path)
	isComplete := err == nil
	if errors.Is(err, backup.ErrIncomplete) {
		manifest, err = backup.ReadAnyGroupManifest(ctx, path)
	}
	if manifest == nil && err == nil {
		if nested := findNestedBackup(ctx, path, maxNestingDepth); nested != "" {
			err = fmt.Errorf("%s is a backup in a subdirectory; a base must be directly in %s", nested, a.getBasePath(""))
		}
	}
	if err != nil {
		return base{name: name, problem: err}
	}
	return base{name: name, manifest: manifest, isComplete: isComplete}
}

// findNestedBackup returns a directory with files of a backup that is up to depth levels below directory, or "".
func findNestedBackup(ctx context.Context, directory string, depth int) string {
	names, _ := objectstore.ListNames(ctx, directory) // The result is only a warning.
	for _, name := range names {
		isOfBackup := backup.IsFileName(strings.TrimSuffix(name, temporarySuffix))
		if isOfBackup && depth < maxNestingDepth {
			return directory
		} else if !isOfBackup && depth > 0 {
			if nested := findNestedBackup(ctx, objectstore.JoinPath(directory, name), depth-1); nested != "" {
				return nested
			}
		}
	}
	return ""
}

// isUnreadable reports whether err is a failure of the storage, which says nothing about the files.
func isUnreadable(err error) bool {
	_, isOfStorage := errors.AsType[*fs.PathError](err)
	return isOfStorage && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}

// addBase ignores an unreadable base. Prune then deletes no more than it would with that base, since it verifies the one that it keeps.
func (c *Catalog) addBase(b base) {
	switch m := b.manifest; {
	case b.problem != nil:
		if c.Problems = append(c.Problems, b.problem); isUnreadable(b.problem) {
			c.unreadableNames = append(c.unreadableNames, b.name)
		}
	case m == nil:
	case m.ClusterID != c.ClusterID || m.ShardCount == 0:
		c.Problems = append(c.Problems, fmt.Errorf("%s is a backup of cluster %s in format %d, expected cluster %s and format 3 or later", c.getBasePath(b.name), m.ClusterID, m.Version, c.ClusterID))
	default:
		c.bases = append(c.bases, b)
	}
}

// getReach returns the last slot up to which the changes above slot have no gap.
func (c *Catalog) getReach(slot state.Slot) state.Slot {
	for _, span := range c.spans {
		if span.after <= slot && slot <= span.through {
			return span.through
		}
	}
	return slot
}

// selectSegments returns few segments that cover slots, which must have no gap.
func (c *Catalog) selectSegments(slots slotRange) (selected []segment) {
	for index := 0; slots.after < slots.through; {
		var best segment
		for ; index < len(c.segments) && c.segments[index].after <= slots.after; index++ {
			if c.segments[index].through > best.through {
				best = c.segments[index]
			}
		}
		selected, slots.after = append(selected, best), best.through
	}
	return selected
}

// DescribeRanges returns a sentence that names the times that can be restored.
func (c *Catalog) DescribeRanges() string {
	var ranges []slotRange
	var suffix string
	for _, b := range c.bases {
		switch {
		case !b.isComplete:
		case len(ranges) > 0 && len(c.spans) > 0 && b.manifest.Slot > c.spans[len(c.spans)-1].through: // No gap has arisen yet.
			suffix = fmt.Sprintf("; the changes do not reach the base %q yet", b.name)
		default:
			ranges = appendRange(ranges, slotRange{b.manifest.Slot, c.getReach(b.manifest.Slot)})
		}
	}
	var texts []string
	for _, slots := range ranges {
		texts = append(texts, "from "+formatSlot(slots.after)+" to "+formatSlot(slots.through))
	}
	if len(texts) == 0 {
		return "nothing is restorable, because the archive has no complete base backup"
	}
	return "the archive is restorable " + strings.Join(texts, ", and ") + suffix
}

// DescribeBases returns a line for each base.
func (c *Catalog) DescribeBases() (lines []string) {
	for _, b := range c.bases {
		description := "unfinished"
		if rowCount, byteCount := b.manifest.GetTotals(); b.isVerified() {
			description = fmt.Sprintf("%d keys, %.1f MiB", rowCount, float64(byteCount)/(1<<20))
		} else if b.isComplete {
			description = "some shards are unverified or disputed"
		}
		lines = append(lines, fmt.Sprintf("base %q as of %s: %s", b.name, formatSlot(b.manifest.Slot), description))
	}
	return lines
}

// findLastBase returns the newest base that isSelected accepts, or nil.
func (c *Catalog) findLastBase(isSelected func(base) bool) *base {
	for index, b := range slices.Backward(c.bases) {
		if isSelected(b) {
			return &c.bases[index]
		}
	}
	return nil
}

// isCurrent reports whether the changes that are archived from now on apply to b.
func (c *Catalog) isCurrent(b base) bool {
	return len(c.spans) == 0 || b.manifest.Slot >= c.spans[len(c.spans)-1].after
}

// NeedsBase reports whether the newest changes lack a verified base.
func (c *Catalog) NeedsBase() bool { return c.findCurrentBase() == nil }

func (c *Catalog) findCurrentBase() *base {
	return c.findLastBase(func(b base) bool { return c.isCurrent(b) && b.isVerified() })
}
