package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/fileutil"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
	"github.com/forestamp/forestamp/internal/tools/progress"
)

// unfinishedFileName matches the files that an interrupted Create can leave.
var unfinishedFileName = regexp.MustCompile(`^(group-\d{4}|manifest\.json\.tmp$)`)

// ErrDirectoryNotEmpty is the error of Create for a directory with a finished backup or other files.
var ErrDirectoryNotEmpty = errors.New("is not empty")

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
	// StallTimeout is how long a group without progress retries its replicas. The default is retryTimeout.
	StallTimeout time.Duration
	// Log, if not nil, receives the progress and notices.
	Log io.Writer
}

// Create writes a backup to directory, or resumes the unfinished one there. It returns the
// manifest of the selected groups. The failure of one group does not stop the others.
func (c Cluster) Create(ctx context.Context, directory string, options Options) (*Manifest, error) {
	options.Lease, options.Log = cmp.Or(options.Lease, DefaultLease), cmp.Or(options.Log, io.Discard)
	options.StallTimeout = cmp.Or(options.StallTimeout, retryTimeout)
	c.staleStatusErr = c.RefreshStatus(ctx) // The active groups can be copied without it, even if group 0 is down.
	groups, err := selectGroups(options.Groups, int(c.Status.GroupCount))
	if err != nil {
		return nil, err
	}
	if len(options.Groups) > 0 && options.Slot == 0 {
		return nil, errors.New(`--groups needs the --slot that "forestamp backup --prepare" prints, so that all hosts copy one state`)
	}
	if err := prepareDirectory(ctx, directory); err != nil {
		return nil, err
	}
	for _, group := range groups {
		if !objectstore.IsLocal(directory) { // See getNextPartNumber.
			break
		}
		path := getGroupPath(directory, group, "lock")
		unlock, err := fileutil.LockFile(path)
		if err != nil {
			return nil, fmt.Errorf("lock %s, which another backup command may hold: %w", path, err)
		}
		defer unlock()
	}
	manifests, err := c.openGroups(ctx, directory, options)
	if err != nil {
		return nil, err
	}
	releaseCut := func(group int) { c.setLease(context.WithoutCancel(ctx), c.listReplicas(group), manifests[0].Slot, 0) }
	if !objectstore.IsLocal(directory) && len(options.Groups) == 0 {
		var releaseCuts func()
		releaseCut, releaseCuts = postponeReleases(releaseCut, len(manifests))
		defer releaseCuts()
	}
	if err := c.copyGroups(ctx, directory, manifests, options, releaseCut); err != nil {
		return nil, err
	}
	if err := publishManifests(ctx, directory, manifests, options.Groups); err != nil {
		return nil, err
	}
	m := mergeManifests(manifests)
	return m, m.CheckShards()
}

// postponeReleases queues up to groupCount calls of releaseCut until runReleases. Without locks, two archivers can resume
// one base. If each released the groups that it had finished first, neither could finish the others.
func postponeReleases(releaseCut func(group int), groupCount int) (queueRelease func(group int), runReleases func()) {
	groups := make(chan int, groupCount)
	return func(group int) { groups <- group }, func() {
		close(groups)
		var releases sync.WaitGroup
		for group := range groups {
			releases.Go(func() { releaseCut(group) })
		}
		releases.Wait()
	}
}

func prepareDirectory(ctx context.Context, directory string) error {
	if objectstore.IsLocal(directory) {
		if err := fileutil.CreateDirectory(directory); err != nil {
			return err
		}
	}
	names, err := objectstore.ListNames(ctx, directory)
	for _, name := range names {
		if name != "lost+found" && !unfinishedFileName.MatchString(name) {
			return fmt.Errorf("directory %s %w: it holds %q, which is no file of an unfinished backup", directory, ErrDirectoryNotEmpty, name)
		}
	}
	return err
}

// openGroups returns the stored manifest of each selected group, and creates those that are absent.
func (c *Cluster) openGroups(ctx context.Context, directory string, options Options) (manifests []*Manifest, err error) {
	stored, err := readGroupManifests(ctx, directory)
	if err != nil {
		return nil, err
	}
	slot, err := c.findSlot(ctx, directory, stored, options)
	if err != nil {
		return nil, err
	}
	groupCount := int(c.Status.GroupCount)
	if len(stored) > 0 && !slices.ContainsFunc(options.Groups, func(group int) bool { return group >= stored[0].GroupCount }) {
		groupCount = mergeManifests(stored).GroupCount // A group that has joined since has no part in this cut.
	}
	groups, err := selectGroups(options.Groups, groupCount)
	if err != nil {
		return nil, err
	} else if last := groups[len(groups)-1]; last >= int(c.Status.GroupCount) {
		return nil, errors.Join(fmt.Errorf("the backup has group %d, which the endpoint does not know; repeat the command", last), c.staleStatusErr)
	}
	version := getFormatVersion(c.Status)
	if len(stored) > 0 { // An earlier release may have begun the backup.
		version = stored[0].Version
	}
	for _, group := range groups {
		m := &Manifest{
			Version: version, ClusterID: c.Status.ClusterId, Slot: slot, ClusterTime: time.Unix(0, int64(slot.GetEndTime())).UTC(),
			GroupCount: groupCount, ShardCount: int(c.Status.ShardCount), ReplicaCount: len(c.Status.Regions), Groups: []Group{{Index: group}},
		}
		if index := slices.IndexFunc(stored, func(m *Manifest) bool { return m.Groups[0].Index == group }); index >= 0 {
			m = stored[index]
		}
		m.IsUndivided = options.Slot == 0
		if err := m.writeFile(ctx, getGroupPath(directory, group, "json")); err != nil {
			if len(stored)+len(manifests) == 0 && m.IsUndivided { // No command can resume this cut.
				c.setLease(context.WithoutCancel(ctx), c.Status.Members, slot, 0)
			}
			return nil, err
		}
		manifests = append(manifests, m)
	}
	return manifests, nil
}

// findSlot returns the slot of the stored manifests, of options or of a new cut.
func (c *Cluster) findSlot(ctx context.Context, directory string, stored []*Manifest, options Options) (state.Slot, error) {
	switch {
	case len(stored) > 0:
		m := stored[0]
		if m.Version < minWrittenVersion || m.ClusterID != c.Status.ClusterId || m.Slot != cmp.Or(options.Slot, m.Slot) {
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
	return c.prepareCut(ctx, options.Lease)
}

func (c Cluster) copyGroups(ctx context.Context, directory string, manifests []*Manifest, options Options, releaseCut func(group int)) error {
	defer c.startLeaseRenewal(ctx, manifests[0].Slot, options.Lease)()
	meter := progress.Start(options.Log, "copying", 0)
	defer meter.Stop()
	var activeGroupCount atomic.Int32
	activeGroupCount.Store(int32(len(manifests)))
	var workers, copies sync.WaitGroup
	copies.Add(len(manifests))
	failures := make([]error, len(manifests))
	for index, m := range manifests {
		copier := &groupCopier{Cluster: c, options: options, directory: directory, manifest: m, group: &m.Groups[0], meter: meter, activeGroupCount: &activeGroupCount, releaseCut: releaseCut}
		workers.Go(func() {
			failures[index] = copier.copyGroup(ctx)
			copies.Done()
			if copies.Wait(); failures[index] == nil && !copier.isFinal() && len(c.listReplicas(copier.group.Index)) > 0 { // A difference may have been found while other groups were copied.
				failures[index] = errors.Join(copier.findDisputes(ctx, true), copier.saveManifest(ctx))
			}
		})
	}
	workers.Wait()
	if merged := mergeManifests(manifests); merged.CountShards() == merged.ShardCount {
		for index, m := range manifests { // The other groups hold all shards, so one without the cut had none. It may have joined since.
			if group := &m.Groups[0]; errors.Is(failures[index], ErrCutLost) && len(group.Shards) == 0 {
				group.IsComplete, group.IsEmpty = true, true
				failures[index] = m.writeFile(ctx, getGroupPath(directory, group.Index, "json"))
			}
		}
	}
	err := errors.Join(failures...)
	if err == nil {
		return nil
	} else if !errors.Is(err, ErrCutLost) {
		err = fmt.Errorf("%w\nthe same command resumes the backup within %v", cmp.Or(context.Cause(ctx), err), options.Lease)
	}
	if m := mergeManifests(manifests); m.isComplete() {
		return errors.Join(err, m.CheckShards())
	}
	return err
}
