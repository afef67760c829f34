package archive

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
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
	catalog := h.readCatalog() // The restore begins after this listing.
	point.StartPin(t.Context(), "target", io.Discard).Stop()
	require.NoError(t, point.StartPin(t.Context(), "target", io.Discard).RemoveOwnFiles(t.Context()))
	require.NoError(t, point.StartPin(t.Context(), "other", io.Discard).RemoveAllFiles(t.Context()))
	_, err = catalog.Prune(t.Context(), 0)
	require.ErrorContains(t, err, "an unfinished restore needs the base as of "+formatSlot(firstSlot))
	require.NoError(t, point.VerifyChanges(t.Context(), io.Discard))
	require.NoError(t, point.Manifest.ListFiles(point.BaseDirectory, 0).Verify(t.Context(), io.Discard))

	require.NoError(t, point.StartPin(t.Context(), "target", io.Discard).RemoveAllFiles(t.Context()))
	require.NoError(t, objectstore.WriteFile(t.Context(), h.getPinPath("1-1-00000000-expired"), nil))
	_, err = catalog.Prune(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, []string{"new"}, listNames(t, h.getBasePath("")))
	require.Empty(t, listNames(t, h.getPinPath("")))
}
