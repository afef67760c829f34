package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
)

// Prune deletes what no restore to the last retention of the archive needs: the bases before the newest verified one
// that is at least so old, and the changes up to that. It returns the time of that base, or "" if it has deleted nothing.
// It first reads that base in full, since the earlier ones are its only replacement. It fails if a restore has pinned one of those.
func (c *Catalog) Prune(ctx context.Context, retention time.Duration) (firstTime string, _ error) {
	if len(c.spans) == 0 {
		return "", nil
	}
	// Neither a stopped archiver nor one wrong clock shortens the retained range.
	last := min(c.spans[len(c.spans)-1].through, state.GetEndedSlot(time.Duration(time.Now().UnixNano())))
	kept := c.findLastBase(func(b base) bool { return b.manifest.Slot.GetEndTime() < last.GetEndTime()-retention && b.isVerified() })
	if kept == nil {
		return "", nil
	}
	slot := kept.manifest.Slot
	segments := slices.DeleteFunc(slices.Clone(c.segments), func(s segment) bool { return s.through > slot })
	bases := slices.DeleteFunc(slices.Clone(c.bases), func(b base) bool { return b.manifest.Slot >= slot })
	if len(segments)+len(bases) == 0 {
		return "", nil
	}
	if err := c.requireUnpinned(ctx, slot); err != nil {
		return "", fmt.Errorf("nothing is pruned: %w", err)
	}
	if err := kept.manifest.ListFiles(c.getBasePath(kept.name), 0).Verify(ctx, io.Discard); isUnreadable(err) || ctx.Err() != nil {
		return "", fmt.Errorf("nothing is pruned, because the base %q cannot be read: %w", kept.name, cmp.Or(err, context.Cause(ctx)))
	} else if err != nil {
		return "", fmt.Errorf("nothing is pruned, because the base %q fails its verification; delete it if it is damaged: %w", kept.name, err)
	}
	// The changes go first, so after an interruption no later time depends on a base that lacks files.
	// Each step can take long, so a restore may have begun during the previous one.
	err := c.requireUnpinned(ctx, slot)
	if err == nil {
		err = c.removeSegments(ctx, segments, slot)
	}
	for index := 0; index < len(bases) && err == nil; index++ {
		if err = c.requireUnpinned(ctx, slot); err == nil {
			err = removeDirectory(ctx, c.getBasePath(bases[index].name), backup.IsFileName)
		}
	}
	return formatSlot(slot), err
}

// removeSegments also deletes the directories of the hours before slot, with any unfinished file.
func (c *Catalog) removeSegments(ctx context.Context, segments []segment, slot state.Slot) error {
	hours, err := c.listHours(ctx)
	for index := 0; index < len(hours) && hours[index] < getHourName(slot) && err == nil; index++ {
		err = removeDirectory(ctx, c.getChangesPath(hours[index]), segmentNamePattern.MatchString)
	}
	var names []string
	for _, s := range segments {
		if getHourName(s.through) == getHourName(slot) {
			names = append(names, s.name)
		}
	}
	if err != nil {
		return err
	}
	return removeFiles(ctx, c.getChangesPath(getHourName(slot)), names)
}

// removeDirectory deletes the files that isOwnName accepts, finished or not, and directory if it has no others. Of a symbolic
// link it deletes only that. The manifests go last, so that the next Prune finds a base again after an interruption.
func removeDirectory(ctx context.Context, directory string, isOwnName func(string) bool) error {
	if objectstore.IsLink(directory) {
		return objectstore.RemoveFile(ctx, directory)
	}
	allNames, err := objectstore.ListNames(ctx, directory)
	names := slices.DeleteFunc(slices.Clone(allNames), func(name string) bool { return !isOwnName(strings.TrimSuffix(name, temporarySuffix)) })
	hasForeignFiles := len(names) < len(allNames)
	if err == nil {
		err = removeFiles(ctx, directory, slices.DeleteFunc(slices.Clone(names), isManifestName))
	}
	if err == nil {
		err = removeFiles(ctx, directory, slices.DeleteFunc(names, func(name string) bool { return !isManifestName(name) }))
	}
	if err != nil || hasForeignFiles || !objectstore.IsLocal(directory) {
		return err
	}
	return objectstore.RemoveFile(ctx, directory)
}

func isManifestName(name string) bool { return strings.HasSuffix(name, ".json") }

func removeFiles(ctx context.Context, directory string, names []string) error {
	removers, removerContext := errgroup.WithContext(ctx)
	removers.SetLimit(requestConcurrency)
	for index := 0; index < len(names) && removerContext.Err() == nil; index++ {
		removers.Go(func() error { return objectstore.RemoveFile(ctx, objectstore.JoinPath(directory, names[index])) })
	}
	return cmp.Or(removers.Wait(), context.Cause(ctx))
}
