package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/progress"
)

// unfinishedFileName matches the files that an interrupted Create can leave.
var unfinishedFileName = regexp.MustCompile(`^(group-\d{4}|manifest\.json\.tmp$)`)

// Options configures Create. The zero value copies all groups at a new cut, without a rate limit.
type Options struct {
	// Groups, if not empty, selects the groups to copy.
	Groups []int
	// Slot, if not 0, is a result of PrepareCut.
	Slot state.Slot
	// BytesPerSecond, if not 0, limits the keys and values of each group.
	BytesPerSecond uint64
	// Lease is how long after an interruption the backup can resume. The default is DefaultLease.
	Lease time.Duration
	// Log, if not nil, receives the progress and notices.
	Log io.Writer
}

// Create writes a backup to directory, or resumes the unfinished one there. It returns the
// manifest of the selected groups. The failure of one group does not stop the others.
func (c Cluster) Create(ctx context.Context, directory string, options Options) (*Manifest, error) {
	options.Lease, options.Log = cmp.Or(options.Lease, DefaultLease), cmp.Or(options.Log, io.Discard)
	groups, err := selectGroups(options.Groups, int(c.Status.GroupCount))
	if err != nil {
		return nil, err
	}
	if len(options.Groups) > 0 && options.Slot == 0 {
		return nil, errors.New(`--groups needs the --slot that "forestamp backup --prepare" prints, so that all hosts copy one state`)
	}
	if err := prepareDirectory(directory); err != nil {
		return nil, err
	}
	for _, group := range groups {
		path := getGroupPath(directory, group, "lock")
		unlock, err := storage.LockFile(path)
		if err != nil {
			return nil, fmt.Errorf("lock %s, which another backup command may hold: %w", path, err)
		}
		defer unlock()
	}
	manifests, err := c.openGroups(ctx, directory, groups, options)
	if err != nil {
		return nil, err
	}
	if err := c.copyGroups(ctx, directory, manifests, options); err != nil {
		return nil, err
	}
	m := mergeManifests(manifests)
	if len(m.Groups) < m.GroupCount {
		return m, m.CheckDisputedShards()
	}
	return m, cmp.Or(m.writeFile(filepath.Join(directory, manifestFileName)), m.CheckDisputedShards())
}

func prepareDirectory(directory string) error {
	if err := storage.CreateDirectory(directory); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return !unfinishedFileName.MatchString(entry.Name()) }) {
		return fmt.Errorf("directory %s is not empty, and holds no unfinished backup", directory)
	}
	return err
}

// openGroups returns the stored manifest of each of groups, and creates those that are absent.
func (c Cluster) openGroups(ctx context.Context, directory string, groups []int, options Options) (manifests []*Manifest, err error) {
	stored, err := readGroupManifests(directory)
	if err != nil {
		return nil, err
	}
	slot, err := c.findSlot(ctx, directory, stored, options)
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		m := &Manifest{
			Version: formatVersion, ClusterID: c.Status.ClusterId, Slot: slot, ClusterTime: time.Unix(0, int64(slot.GetEndTime())).UTC(),
			GroupCount: int(c.Status.GroupCount), Groups: []Group{{Index: group}},
		}
		if index := slices.IndexFunc(stored, func(m *Manifest) bool { return m.Groups[0].Index == group }); index >= 0 {
			m = stored[index]
		}
		m.IsUndivided = options.Slot == 0
		if err := m.writeFile(getGroupPath(directory, group, "json")); err != nil {
			return nil, err
		}
		manifests = append(manifests, m)
	}
	return manifests, nil
}

// findSlot returns the slot of the stored manifests, of options or of a new cut.
func (c Cluster) findSlot(ctx context.Context, directory string, stored []*Manifest, options Options) (state.Slot, error) {
	switch {
	case len(stored) > 0:
		m := stored[0]
		if m.ClusterID != c.Status.ClusterId || m.Slot != cmp.Or(options.Slot, m.Slot) {
			return 0, fmt.Errorf("directory %s is not empty: it holds another backup, of cluster %s at slot %d", directory, m.ClusterID, m.Slot)
		}
		if options.Slot == 0 && slices.ContainsFunc(stored, func(m *Manifest) bool { return !m.IsUndivided }) {
			return 0, fmt.Errorf("directory %s is not empty: it holds a backup as of %s, which only a command with --slot %d continues", directory, m.ClusterTime.Format(time.RFC3339), m.Slot)
		}
		_, _ = fmt.Fprintf(options.Log, "Continuing the backup as of %s.\n", m.ClusterTime.Format(time.RFC3339))
		return m.Slot, nil
	case options.Slot != 0:
		if !c.setLease(ctx, c.Status.Members, options.Slot, options.Lease) {
			return 0, fmt.Errorf(`no node holds the state at --slot %d; take the slot from "forestamp backup --prepare"`, options.Slot)
		}
		return options.Slot, nil
	}
	return c.PrepareCut(ctx, options.Lease)
}

func (c Cluster) copyGroups(ctx context.Context, directory string, manifests []*Manifest, options Options) error {
	defer c.startLeaseRenewal(ctx, manifests[0].Slot, options.Lease)()
	meter := progress.Start(options.Log, "copying", 0)
	defer meter.Stop()
	var copyingGroupCount, comparingGroupCount atomic.Int32
	runForEachGroup := func(operation func(*groupCopier, context.Context) error) error {
		var workers sync.WaitGroup
		failures := make([]error, len(manifests))
		for index, m := range manifests {
			copier := &groupCopier{Cluster: c, options: options, directory: directory, manifest: m, group: &m.Groups[0], meter: meter,
				copyingGroupCount: &copyingGroupCount, comparingGroupCount: &comparingGroupCount}
			workers.Go(func() { failures[index] = operation(copier, ctx) })
		}
		workers.Wait()
		return errors.Join(failures...)
	}
	err := runForEachGroup((*groupCopier).copyGroup)
	if err == nil {
		err = runForEachGroup((*groupCopier).recheckSources)
	}
	if err == nil || errors.Is(err, errCutLost) || errors.Is(err, errCopyDiscarded) {
		return err
	}
	return fmt.Errorf("%w\nthe same command resumes the backup within %v", cmp.Or(context.Cause(ctx), err), options.Lease)
}
