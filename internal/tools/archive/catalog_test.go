package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/feed"
)

// makeUnreadable replaces path by a link to itself, which not even root can read.
func makeUnreadable(t *testing.T, path string) {
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Symlink(path, path))
}

func TestUnreadableBaseHidesNoOther(t *testing.T) {
	t.Parallel()
	h := newPrunableHistory(t)
	makeUnreadable(t, filepath.Join(h.getBasePath("old"), "manifest.json"))
	require.Len(t, h.readCatalog().Problems, 1)
	require.False(t, h.readCatalog().NeedsBase())
	h.requireRows(feed.GetSlotEnd(lastSlot))
}

func TestPruneKeepsThePredecessorOfAnUnreadableBase(t *testing.T) {
	t.Parallel()
	h := newPrunableHistory(t)
	makeUnreadable(t, filepath.Join(h.getBasePath("new"), "group-0001-000000.rows"))
	_, err := h.readCatalog().Prune(t.Context(), 0)
	require.ErrorContains(t, err, `the base "new" cannot be read`)
	require.NotContains(t, err.Error(), "delete it")

	makeUnreadable(t, filepath.Join(h.getBasePath("new"), "manifest.json"))
	firstTime, err := h.readCatalog().Prune(t.Context(), 0)
	require.NoError(t, err)
	require.Empty(t, firstTime)
	h.requireRows(feed.GetSlotEnd(lastSlot))
}

func TestOnlyOneUnreadableBaseIsReplacedInEachInterval(t *testing.T) {
	t.Parallel()
	h, since := newHistory(t), time.Date(2020, 3, 12, 0, 0, 0, 0, time.UTC)
	for _, name := range []string{"20200311T000000Z-00000000", "monday", "20200312T010000Z-00000000", "20200312T020000Z-00000000"} {
		require.NoError(t, h.readCatalog().requireReadableBases(since))
		h.writeBase(name, firstSlot, 1)
		makeUnreadable(t, filepath.Join(h.getBasePath(name), "manifest.json"))
	}
	require.ErrorContains(t, h.readCatalog().requireReadableBases(since), "no further base is taken")
}

func TestBaseAheadOfTheChangesIsNoSeparateRange(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.writeSegments(firstSlot, hourSlot, 10)
	h.writeBase("old", firstSlot, 1)
	h.writeBase("new", hourSlot+5, 1)
	prefix := "the archive is restorable from " + formatSlot(firstSlot) + " to "
	require.Equal(t, prefix+formatSlot(hourSlot)+`; the changes do not reach the base "new" yet`, h.readCatalog().DescribeRanges())
	h.writeSegments(hourSlot, lastSlot, 10)
	require.Equal(t, prefix+formatSlot(lastSlot), h.readCatalog().DescribeRanges())
}

func TestBaseInASubdirectoryIsReported(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.writeBase("2020/03/12", firstSlot, 1)
	problems := h.readCatalog().Problems
	require.Len(t, problems, 1)
	require.ErrorContains(t, problems[0], "a base must be directly in")
}

func TestArchiveWithoutItsMarkerIsIdentifiedByItsChanges(t *testing.T) {
	t.Parallel()
	h := newPrunableHistory(t)
	h.ClusterID = "other"
	h.writeBase("foreign", firstSlot, 1)
	h.writeBase("recent-foreign", lastSlot, 1)
	h.ClusterID = "cluster"
	require.NoError(t, os.Truncate(h.writeSegments(lastSlot, lastSlot+1, 1), 1))
	marker := filepath.Join(h.Location, currentMarkerPrefix+"cluster")
	require.NoError(t, os.Remove(marker))

	opened, err := Open(t.Context(), h.Location)
	require.NoError(t, err)
	require.Equal(t, "cluster", opened.ClusterID)
	_, err = OpenOrCreate(t.Context(), h.Location, "other")
	require.ErrorContains(t, err, "is the archive of cluster cluster")

	require.NoError(t, os.RemoveAll(h.getBasePath("")))
	_, err = OpenOrCreate(t.Context(), h.Location, "other")
	require.ErrorContains(t, err, "neither empty nor an archive")
	require.NoError(t, h.repairMarker(t.Context()))
	require.FileExists(t, marker)
}
