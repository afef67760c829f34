package load

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/history"
)

// delayTickCount is the number of milliseconds after which a delayingCommitter answers.
const delayTickCount = 170

// delayingCommitter commits every request after a wide-area round trip, in one
// batch per millisecond, without allocation. Its results have the usual size.
type delayingCommitter struct {
	mutex   sync.Mutex
	batches [delayTickCount][]pendingRequest
	current int
}

type pendingRequest struct {
	transaction *client.Txn // The generator does not reuse it before the callback.
	callback    func(*client.Result, error)
}

func (c *delayingCommitter) CommitAsync(transaction *client.Txn, callback func(*client.Result, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches[c.current] = append(c.batches[c.current], pendingRequest{transaction, callback})
}

func (c *delayingCommitter) answerRequests(stop <-chan struct{}) {
	var batch []pendingRequest
	var result client.Result
	for ticks := time.Tick(time.Millisecond); ; {
		select {
		case <-stop:
			return
		case <-ticks:
		}
		c.mutex.Lock()
		c.current = (c.current + 1) % delayTickCount
		batch, c.batches[c.current] = c.batches[c.current], batch[:0]
		c.mutex.Unlock()
		for _, pending := range batch {
			result.Versions, result.Operations = result.Versions[:0], result.Operations[:0]
			for _, operation := range pending.transaction.Operations {
				result.Versions = append(result.Versions, client.KeyVersion{Key: operation.Key, Before: 1 << 59, After: 1<<59 + 1<<30})
				result.Operations = append(result.Operations, client.OperationResult{Integer: 1_000_000})
			}
			pending.callback(&result, nil)
		}
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkGenerator reports the CPU time of the generator and the history
// recorder without a client, in real time, with the data of capacity.toml.
func BenchmarkGenerator(b *testing.B) {
	for _, rate := range []float64{20_000, 150_000, 300_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			description, err := scenario.ReadFile("../../../../scenarios/capacity.toml")
			require.NoError(b, err)
			description.Duration, description.HotSets[0].Window[1], description.Load.TradesPerSecond[0][1] = 3, 3, rate
			config := Config{
				Dataset: workload.NewDataset(description, 1, description.GetLayout(), ""), Share: workload.Share{Count: 1},
				Timeline: &Timeline{Origin: time.Now(), Recorder: history.NewRecorder(history.Source{})},
			}
			for range description.GetRegionCount() {
				committer := &delayingCommitter{}
				go committer.answerRequests(b.Context().Done())
				config.Committers, config.Fractions = append(config.Committers, committer), append(config.Fractions, 1)
			}
			g := NewGenerator(config)
			b.ResetTimer()
			initialCPUTime := getCPUTime(b)
			g.Run(b.Context(), time.Now().Add(scenario.WarmUp))
			cpuTime := getCPUTime(b) - initialCPUTime
			b.StopTimer()
			var latenesses []Microseconds
			for sample := range g.GetSamples() {
				latenesses = append(latenesses, sample.Lateness)
			}
			slices.Sort(latenesses)
			tradeCount, _ := g.GetProgress()
			b.ReportMetric(float64(cpuTime.Microseconds())/float64(tradeCount), "cpu-us/trade")
			b.ReportMetric(float64(latenesses[len(latenesses)/2]), "p50-late-us")
			b.ReportMetric(float64(latenesses[len(latenesses)*9999/10_000]), "p9999-late-us")
		})
	}
}
