package archivetest

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

var loadGroupCount = flag.Int("groups", 22, "the groups of BenchmarkLoad")

// randomSource yields rows of 1 KB until isStopped.
type randomSource struct {
	random    *rand.ChaCha8
	isStopped atomic.Bool
}

func (s *randomSource) ReadRecord() (importer.Record, error) {
	if s.isStopped.Load() {
		return importer.Record{}, io.EOF
	}
	record := importer.Record{Key: fmt.Sprintf("%016x", s.random.Uint64()), Value: make([]byte, 984)}
	_, err := s.random.Read(record.Value)
	return record, err
}

// BenchmarkLoad runs the loader of import and restore through one node of three regions that are 190 ms apart. It reports
// the rate of each phase, and logs that of each second. Run it with -benchtime 1x, on 32 cores.
func BenchmarkLoad(b *testing.B) {
	const phaseSeconds = 12
	options := localcluster.Options{RegionCount: 3, GroupCount: *loadGroupCount}
	for region := range options.RegionCount {
		options.Emulation.Network.SetRTT(region, (region+1)%options.RegionCount, 190*time.Millisecond)
	}
	c := localclustertest.Start(b, options)
	committer, err := client.New(importer.GetClientOptions(client.Options{Endpoints: c.GetEndpoints(0)[:1]}))
	require.NoError(b, err)
	defer committer.Close()
	checkpoint, err := importer.OpenCheckpoint(filepath.Join(b.TempDir(), "checkpoint"), "", "")
	require.NoError(b, err)
	var loadedRowCount atomic.Int64
	var workers sync.WaitGroup
	session, source := importer.NewFencedSession(committer, c.GetLayout()), &randomSource{random: rand.NewChaCha8([32]byte{})}
	workers.Go(func() {
		_, err := importer.Load(b.Context(), source, checkpoint, importer.Options{
			Layout: c.GetLayout(), Committer: importer.CommitterFunc(func(ctx context.Context, batch *client.Txn) (*client.Result, error) {
				defer loadedRowCount.Add(int64(len(batch.Operations)))
				return session.Commit(ctx, batch)
			}),
		})
		assert.NoError(b, err)
	})
	measurePhase := func(name string) {
		var rates []int64
		startCount := loadedRowCount.Load()
		for range phaseSeconds {
			previousCount := loadedRowCount.Load()
			time.Sleep(time.Second)
			rates = append(rates, (loadedRowCount.Load()-previousCount)/1000)
		}
		b.Log(name, rates)
		b.ReportMetric(float64(loadedRowCount.Load()-startCount)/1000/phaseSeconds, name+"-MB/s")
	}
	measurePhase("start")
	measurePhase("alone")

	writer, err := client.New(client.Options{Endpoints: c.GetEndpoints(1)})
	require.NoError(b, err)
	defer writer.Close()
	for range 2 * options.GroupCount {
		workers.Go(func() {
			for !source.isStopped.Load() {
				_, _ = writer.Commit(b.Context(), client.NewTxn().Add(fmt.Sprint(rand.Uint32()), 1)) // It only has to reach a group.
			}
		})
	}
	measurePhase("beside_writes")

	require.NoError(b, c.GetNode(0).Crash())
	require.NoError(b, c.GetNode(0).Restart())
	measurePhase("restart")
	measurePhase("after_restart")
	source.isStopped.Store(true)
	workers.Wait()
}
