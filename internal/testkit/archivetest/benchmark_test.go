package archivetest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/archive"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// BenchmarkCatchUp lets an archiver read a backlog of trades from 22 groups. It reports the rate,
// and the CPU time per trade of the archiver, of the node that merges, and of the others. Run it with -benchtime 1x.
func BenchmarkCatchUp(b *testing.B) {
	const tradeCount = 1_000_000
	c := localclustertest.Start(b, localcluster.Options{RegionCount: 1, GroupCount: 22})
	reporter, err := admin.Dial(c.GetEndpoints(0)[0], nil)
	require.NoError(b, err)
	defer reporter.Close()
	status, err := reporter.GetClusterStatus(b.Context(), new(adminv1.GetClusterStatusRequest))
	require.NoError(b, err)
	runArchiver := func(location string, last time.Time) {
		archiver, err := archive.NewArchiver(b.Context(), location, backup.Cluster{Status: status}, archive.Options{Logger: slog.New(slog.DiscardHandler)})
		require.NoError(b, err)
		ctx, cancel := context.WithCancel(b.Context())
		go func() {
			for archiver.GetArchivedTime().Before(last) {
				time.Sleep(time.Millisecond)
			}
			cancel()
		}()
		require.NoError(b, archiver.Run(ctx))
	}
	var locations []string
	for range 3 {
		locations = append(locations, filepath.Join(b.TempDir(), "archive"))
		runArchiver(locations[len(locations)-1], time.Now())
	}
	last := commitTrades(b, c.GetEndpoints(0), tradeCount)
	commitTrades(b, c.GetEndpoints(0), 160_000) // These fill the last file, and count as overhead.
	listCPUTimes := func() (times [3]time.Duration) {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		times[0] = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		for index, node := range c.GetNodes() {
			times[min(1+index, 2)] += node.GetUsage().CPUTime
		}
		return times
	}
	for _, location := range locations {
		b.Run("backlog", func(b *testing.B) {
			before := listCPUTimes()
			runArchiver(location, last)
			b.ReportMetric(tradeCount/b.Elapsed().Seconds(), "trades/s")
			for index, after := range listCPUTimes() {
				b.ReportMetric(float64((after-before[index]).Microseconds())/tradeCount, []string{"archiver", "merger", "others"}[index]+"-µs/trade")
			}
		})
	}
}

// commitTrades returns a time after the last commit.
func commitTrades(b *testing.B, endpoints []string, tradeCount int) time.Time {
	const workerCount = 4000
	committer, err := client.New(client.Options{Endpoints: endpoints})
	require.NoError(b, err)
	defer committer.Close()
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			random, item := rand.NewChaCha8([32]byte{byte(worker), byte(worker >> 8)}), make([]byte, 160)
			for range tradeCount / workerCount {
				_, _ = random.Read(item) // It cannot fail.
				buyer, seller := fmt.Sprintf("{%d}/", random.Uint64()%1e8), fmt.Sprintf("{%d}/", random.Uint64()%1e8)
				transaction := client.NewTxn().Add(buyer+"balance", -3).Add(seller+"balance", 3).Put(buyer+"item", item).Delete(seller + "item")
				for result := (*client.Result)(nil); result == nil; {
					result, _ = committer.Commit(b.Context(), transaction) // An overload ends.
				}
			}
		})
	}
	workers.Wait()
	return time.Now()
}
