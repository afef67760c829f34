package archivetest

import (
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestArchiveContinuesWhileAGroupReplacesAnother(t *testing.T) {
	f := newFixture(localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 2, SpareGroupCount: 1, Configure: func(cluster *config.Cluster) {
		cluster.ShardCount = 12
	}}))
	f.startArchiver(0, "--base-interval", "1s")
	start := f.waitUntilRestorable(time.Time{})
	load := f.NewLoad()
	model := startTrades(load)
	load.WaitForSuccesses(200)
	require.NoError(t, f.GetNode(f.GetLayout().GetNode(0, 2)).Restart())
	require.NoError(t, f.ApplyTopology(f.NewTimeoutContext(), 0, 2))
	load.WaitForSuccesses(20)
	load.StopWorkers()
	trades := model.listTrades()
	last := trades[len(trades)-1].result.Position
	require.False(t, f.waitUntilRestorable(last.GetCommitTime()).After(start), "the archive has a gap")

	for part := 1; part <= 8; part++ { // Each begins with the newest base, which may be from within a move.
		count := len(trades) * part / 8
		require.Equal(t, computeRows(trades[:count]), f.exportRows("--backup", f.location, "--at", trades[count-1].result.Position.String()))
	}
	bases, err := filepath.Glob(filepath.Join(f.location, "bases", "*"))
	require.NoError(t, err)
	require.Equal(t, computeRows(trades), f.exportRows("--backup", f.location, "--at", last.String(), "--base", filepath.Base(bases[0])))
	f.WaitUntil("a base without the removed group", func() bool { return f.findLastBaseTime().After(last.GetCommitTime()) })
	f.requireRestoredTrades(t, f.findLastBaseTime().Format(time.RFC3339Nano), 1, trades)
}

var basePattern = regexp.MustCompile(`as of (\S+): \d+ keys`)

// findLastBaseTime returns that of the newest verified base.
func (f *fixture) findLastBaseTime() (at time.Time) {
	matches := basePattern.FindAllStringSubmatch(f.requireSuccess("archive", "status", f.location), -1)
	require.NoError(f.T, at.UnmarshalText([]byte(matches[len(matches)-1][1])))
	return at
}
