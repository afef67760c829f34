package archive

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
	"github.com/forestamp/forestamp/internal/txn"
)

// newPrunableHistory returns one with the bases "old" and "new", of which a retention of 0 needs only the second.
func newPrunableHistory(t *testing.T) *history {
	h := newHistory(t)
	h.writeSegments(firstSlot, lastSlot, 10)
	h.writeBase("old", firstSlot, 1)
	h.writeBase("new", hourSlot+15, 1)
	return h
}

func TestPruneDeletesNothingIfTheKeptBaseIsCorrupt(t *testing.T) {
	t.Parallel()
	h := newPrunableHistory(t)
	path := filepath.Join(h.getBasePath("new"), "group-0001-000000.rows")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	for _, damaged := range [][]byte{nil, content} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err = h.readCatalog().Prune(t.Context(), 0)
		require.ErrorContains(t, err, path+" is corrupt")
	}
	require.NoError(t, os.RemoveAll(h.getBasePath("new")))
	h.requireRows(feed.GetSlotEnd(lastSlot))
}

func TestPruneDeletesOnlyTheLinkToABackup(t *testing.T) {
	t.Parallel()
	h, backupDirectory := newPrunableHistory(t), filepath.Join(t.TempDir(), "monthly")
	require.NoError(t, os.Rename(h.getBasePath("old"), backupDirectory))
	require.NoError(t, os.Symlink(backupDirectory, h.getBasePath("old")))
	_, err := h.readCatalog().Prune(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, []string{"new"}, listNames(t, h.getBasePath("")))
	require.Equal(t, []string{"group-0000-000000.rows", "group-0001-000000.rows", "manifest.json"}, listNames(t, backupDirectory))
}

func TestPruneKeepsForeignFilesAndDeletesUnfinishedOnes(t *testing.T) {
	t.Parallel()
	h := newPrunableHistory(t)
	directories := []string{h.getBasePath("old"), h.getChangesPath(getHourName(firstSlot))}
	paths := []string{h.getSegmentPath(newSegment(slotRange{firstSlot, firstSlot + 1})) + ".tmp"}
	for _, name := range []string{"group-0000.lock", "group-0000-000001.rows.tmp", "group-0000.json.tmp", "group-0000.final.json.tmp", "group-0000.a-b-2.claim", "manifest.json.tmp"} {
		paths = append(paths, filepath.Join(h.getBasePath("old"), name))
	}
	for _, directory := range directories {
		paths = append(paths, filepath.Join(directory, "audit.json"), filepath.Join(directory, "notes", "first.txt"))
	}
	for _, path := range paths {
		require.NoError(t, objectstore.WriteFile(t.Context(), path, nil))
	}
	for _, expected := range []string{formatSlot(hourSlot + 15), ""} {
		catalog := h.readCatalog()
		require.Empty(t, catalog.Problems)
		firstTime, err := catalog.Prune(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, expected, firstTime)
	}
	for _, directory := range directories {
		require.Equal(t, []string{"audit.json", "notes"}, listNames(t, directory))
	}
	h.requireRows(feed.GetSlotEnd(lastSlot))
}

func listNames(t *testing.T, directory string) []string {
	names, err := objectstore.ListNames(t.Context(), directory)
	require.NoError(t, err)
	return names
}

func TestPruneKeepsTheFilesOfAnUnfinishedRestore(t *testing.T) {
	t.Parallel()
	h := newPrunableHistory(t)
	point, err := h.readCatalog().FindPoint(t.Context(), formatSlot(lastSlot), "old")
	require.NoError(t, err)
	catalog, unpinnedNames := h.readCatalog(), listNames(t, h.Location) // The restore begins after this listing.
	point.StartPin(t.Context(), "target", io.Discard).Stop()
	require.NoError(t, point.StartPin(t.Context(), "target", io.Discard).RemoveOwnFiles(t.Context()))
	require.NoError(t, point.StartPin(t.Context(), "other", io.Discard).RemoveAllFiles(t.Context()))
	_, err = catalog.Prune(t.Context(), 0)
	require.ErrorContains(t, err, "an unfinished restore or export needs the base as of "+formatSlot(firstSlot))
	require.NoError(t, point.VerifyChanges(t.Context(), io.Discard))
	require.NoError(t, point.Manifest.ListFiles(point.BaseDirectory, 0).Verify(t.Context(), io.Discard))

	require.NoError(t, point.StartPin(t.Context(), "target", io.Discard).RemoveAllFiles(t.Context()))
	require.NoError(t, objectstore.WriteFile(t.Context(), filepath.Join(h.Location, "pin-1-1-00000000-expired"), nil))
	_, err = catalog.Prune(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, []string{"new"}, listNames(t, h.getBasePath("")))
	require.Equal(t, unpinnedNames, listNames(t, h.Location))
}

// The archiver may run as another user, who could neither list nor empty a directory of the restore.
func TestPinCreatesNoDirectory(t *testing.T) {
	t.Parallel()
	h := newPrunableHistory(t)
	listDirectories := func() (paths []string) {
		require.NoError(t, filepath.WalkDir(h.Location, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				paths = append(paths, path)
			}
			return err
		}))
		return paths
	}
	expected := listDirectories()
	point, err := h.readCatalog().FindPoint(t.Context(), formatSlot(lastSlot), "old")
	require.NoError(t, err)
	point.StartPin(t.Context(), "target", io.Discard).Stop()
	require.Equal(t, expected, listDirectories())
}

func TestPruneWaitsForAnExport(t *testing.T) {
	t.Parallel()
	h := newPrunableHistory(t)
	catalog := h.readCatalog()
	point, err := catalog.FindPoint(t.Context(), formatSlot(lastSlot), "old")
	require.NoError(t, err)
	defer point.Close()
	var pruneErr error
	_, err = point.VisitRows(t.Context(), feed.Patterns{}, io.Discard, func(txn.Row) error {
		if pruneErr == nil {
			_, pruneErr = catalog.Prune(t.Context(), 0)
		}
		return nil
	})
	require.NoError(t, err)
	require.ErrorContains(t, pruneErr, "needs the base as of "+formatSlot(firstSlot))
	_, err = catalog.Prune(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, []string{"new"}, listNames(t, h.getBasePath("")))
}
