package localcluster_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestBackupExportAndImportAreCompleteDuringMoves(t *testing.T) {
	const rowCount = 2000
	o := startOperator(t, localcluster.Options{RegionCount: 1, GroupCount: 2, SpareGroupCount: 1})
	importRows := func(round int) {
		var lines strings.Builder
		for index := range rowCount {
			_, _ = fmt.Fprintf(&lines, "{\"key\": \"row%d\", \"value\": \"round%d %2000d\"}\n", index, round, 0)
		}
		path := t.TempDir() + "/rows.jsonl"
		require.NoError(t, os.WriteFile(path, []byte(lines.String()), 0o600))
		output, err := o.runCommand("import", path)
		require.NoError(t, err, output)
		require.Contains(t, output, "Loaded")
	}
	requireRows := func(round int, arguments ...string) {
		output, err := o.runCommand(append([]string{"export", "-"}, arguments...)...)
		require.NoError(t, err, "%.1000s", output)
		keys := regexp.MustCompile(`"row\d+"`).FindAllString(output, -1)
		require.Equal(t, []int{rowCount, rowCount, rowCount}, []int{len(keys), len(slices.Compact(slices.Sorted(slices.Values(keys)))), strings.Count(output, fmt.Sprint("round", round, " "))})
	}
	importRows(0)
	o.applyToGroup(2, (*localcluster.Node).Restart)
	round := 0
	for _, groups := range [][]int{{0, 1, 2}, {0, 2}} {
		o.requireOutput("", "topology", "apply", o.adoptTarget(groups...), "--rate-mib-per-s", "1")
		for isUnfinished := true; isUnfinished; round++ { // The last round follows the change.
			status, err := o.GetTopologyStatus(t.Context())
			require.NoError(t, err)
			isUnfinished = admin.IsChangeUnfinished(status)
			var directory string
			o.WaitUntil("a backup", func() bool { // One that a removal of a group interrupts says so.
				directory = t.TempDir()
				output, err := o.runCommand("backup", directory)
				t.Log(output)
				return err == nil
			})
			requireRows(round, "--backup", directory)
			importRows(round + 1)
		}
	}
	requireRows(round)
}

type randomRows struct {
	random     *rand.ChaCha8
	valueBytes int
	remaining  int
}

func (r *randomRows) ReadRecord() (importer.Record, error) {
	if r.remaining--; r.remaining < 0 {
		return importer.Record{}, io.EOF
	}
	value := make([]byte, r.valueBytes)
	_, err := r.random.Read(value)
	return importer.Record{Key: fmt.Sprint("row", r.remaining), Value: value}, err
}

// readCopiedBytes returns the sum over the nodes of group 0.
func readCopiedBytes(b *testing.B, cluster *localcluster.Cluster) (sum float64) {
	for _, node := range cluster.NewTarget(0).ListNodes() {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, "http://"+node.HTTPAddress+"/metrics", nil)
		require.NoError(b, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(b, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(b, err)
		require.NoError(b, response.Body.Close())
		value, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^forestamp_topology_copied_bytes_total (.+)$`).FindSubmatch(body)[1]), 64)
		require.NoError(b, err)
		sum += value
	}
	return sum
}

// BenchmarkShardMove moves half of 900 MB to a second group, in three regions 100 ms apart, beside 200 trades per second.
// It logs the megabytes and the slowest trade of each second. Run it with -benchtime 1x.
func BenchmarkShardMove(b *testing.B) {
	const totalBytes, valueBytes, regionCount, roundTrip = 9e8, 2000, 3, 100 * time.Millisecond
	options := localcluster.Options{RegionCount: regionCount, GroupCount: 1, SpareGroupCount: 1, Configure: func(file *config.Cluster) { file.ShardCount, file.RecordRetentionMiB = 16, 64 }}
	for region := range regionCount {
		options.Emulation.Network.SetRTT(region, (region+1)%regionCount, roundTrip)
	}
	cluster := localclustertest.Start(b, options)
	loader, err := client.New(importer.GetClientOptions(client.Options{Endpoints: cluster.GetEndpoints(0)}))
	require.NoError(b, err)
	defer loader.Close()
	layout := topology.Layout{RegionCount: regionCount, GroupCount: 1, ShardCount: 16}
	_, err = importer.Load(b.Context(), &randomRows{rand.NewChaCha8([32]byte{}), valueBytes, totalBytes / valueBytes}, new(importer.Checkpoint),
		importer.Options{Committer: importer.NewFencedSession(loader, layout), Layout: layout})
	require.NoError(b, err)
	trader, err := client.New(client.Options{Endpoints: cluster.GetEndpoints(1)})
	require.NoError(b, err)
	defer trader.Close()
	for region := range regionCount {
		require.NoError(b, cluster.GetNode(layout.GetNode(region, 1)).Restart())
	}

	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancelCause(b.Context())
	workers.Go(func() { cancel(cluster.ApplyTopology(ctx, 0, 1)) })
	latencies, seconds, trades := make(chan time.Duration, 1<<16), time.Tick(time.Second), time.Tick(5*time.Millisecond)
	var timeline strings.Builder
	var maxLatency time.Duration
	var copiedBytes, loggedBytes, maxRate float64
	// The copy lasts from the last sample without bytes until the first sample that has them all.
	var copyStartedAt, copyEndedAt time.Time
	samples := time.Tick(100 * time.Millisecond)
	for ctx.Err() == nil {
		select {
		case <-trades:
			workers.Go(func() {
				startedAt := time.Now()
				if _, err := trader.Commit(b.Context(), client.NewTxn().Add(fmt.Sprint("account", rand.IntN(1000)), 1).Add("hot", -1)); err != nil {
					b.Error(err)
				}
				latencies <- time.Since(startedAt)
			})
		case latency := <-latencies:
			maxLatency = max(maxLatency, latency)
		case <-samples:
			if latest := readCopiedBytes(b, cluster); latest == 0 {
				copyStartedAt = time.Now()
			} else if latest > copiedBytes {
				copiedBytes, copyEndedAt = latest, time.Now()
			}
		case <-seconds:
			rate := copiedBytes - loggedBytes
			_, _ = fmt.Fprintf(&timeline, " %.0f MB, %.2f;", rate/1e6, float64(maxLatency)/float64(roundTrip))
			loggedBytes, maxRate, maxLatency = copiedBytes, max(maxRate, rate), 0
		}
	}
	require.ErrorIs(b, context.Cause(ctx), context.Canceled)
	b.Log(timeline.String())
	b.ReportMetric(maxRate/1e6, "peak-MB/s")
	b.ReportMetric(copiedBytes/1e6/copyEndedAt.Sub(copyStartedAt).Seconds(), "mean-MB/s")
}
