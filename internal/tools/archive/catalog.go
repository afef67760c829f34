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

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
)

// base is a directory with a backup of the archive's cluster.
type base struct {
	name string
	// manifest is of one of its groups unless isComplete is set.
	manifest   *backup.Manifest
	isComplete bool
}

func (b base) isVerified() bool { return b.isComplete && b.manifest.CheckShards() == nil }

// Catalog is a listing of an archive. It has read no file but the manifests.
type Catalog struct {
	*Archive
	// Problems describes the directories of bases that are damaged or of another cluster.
	Problems []error

	bases    []base    // By ascending slot.
	segments []segment // By ascending first slot. They overlap if several archivers have run.
	spans    []slotRange
}

func (a *Archive) getBasePath(name string) string {
	return objectstore.JoinPath(a.Location, basesDirectoryName, name)
}

// ReadCatalog lists the bases and the changes.
func (a *Archive) ReadCatalog(ctx context.Context) (*Catalog, error) {
	c := &Catalog{Archive: a}
	names, err := objectstore.ListNames(ctx, a.getBasePath(""))
	for index := 0; index < len(names) && err == nil; index++ {
		err = c.addBase(ctx, names[index])
	}
	if err != nil {
		return nil, err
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

// addBase fails only if the storage does, which must not make a base count as absent.
func (c *Catalog) addBase(ctx context.Context, name string) error {
	path := c.getBasePath(name)
	manifest, err := backup.ReadManifest(ctx, path)
	isComplete := err == nil
	if errors.Is(err, backup.ErrIncomplete) {
		manifest, err = backup.ReadAnyGroupManifest(ctx, path)
	}
	_, isOfStorage := errors.AsType[*fs.PathError](err)
	switch {
	case isOfStorage && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR):
		return err
	case err != nil:
		c.Problems = append(c.Problems, err)
	case manifest == nil: // Its first file is being written.
	case manifest.ClusterID != c.ClusterID || manifest.ShardCount == 0:
		c.Problems = append(c.Problems, fmt.Errorf("%s is a backup of cluster %s in format %d, expected cluster %s and format 3 or later", path, manifest.ClusterID, manifest.Version, c.ClusterID))
	default:
		c.bases = append(c.bases, base{name, manifest, isComplete})
	}
	return nil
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
	for _, b := range c.bases {
		if b.isComplete {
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
	return "the archive is restorable " + strings.Join(texts, ", and ")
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
