package localclustertest

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/tools/history"
	"github.com/forestamp/forestamp/internal/txn"
)

// Load runs the workers of a test's workload and records their history.
type Load struct {
	*Cluster
	Clients []*client.Client // By region.

	recorder      *history.Recorder
	origin        time.Time
	successCounts []atomic.Int64 // By region.
	stopping      atomic.Bool
	workers       sync.WaitGroup
}

// NewLoad connects a client in every region. Workers stop when the test ends.
func (c *Cluster) NewLoad() *Load {
	regionCount := c.GetLayout().RegionCount
	l := &Load{
		Cluster: c, recorder: history.NewRecorder(history.Source{Name: c.T.Name()}), origin: time.Now(),
		successCounts: make([]atomic.Int64, regionCount),
	}
	for region := range regionCount {
		l.Clients = append(l.Clients, c.ConnectClient(region))
	}
	c.T.Cleanup(l.StopWorkers)
	return l
}

// StartWorker calls runStep repeatedly and counts its successes for region.
func (l *Load) StartWorker(region int, runStep func() (isSuccess bool)) {
	l.workers.Go(func() {
		for !l.stopping.Load() {
			if runStep() {
				l.successCounts[region].Add(1)
			}
		}
	})
}

// StopWorkers returns when every worker has finished its current step.
func (l *Load) StopWorkers() {
	l.stopping.Store(true)
	l.workers.Wait()
}

// WaitForSuccesses waits for successCount further successes in each of the
// regions, by default in all.
func (l *Load) WaitForSuccesses(successCount int64, regions ...int) {
	l.T.Helper()
	targets := map[int]int64{}
	for region := range l.successCounts {
		if len(regions) == 0 || slices.Contains(regions, region) {
			targets[region] = l.successCounts[region].Load() + successCount
		}
	}
	for region, target := range targets {
		l.WaitUntil(fmt.Sprintf("progress in region %d", region), func() bool { return l.successCounts[region].Load() >= target })
	}
}

// RecordCall runs commit and adds it to the history as one call of transaction.
func (l *Load) RecordCall(transaction *client.Txn, commit func() (*client.Result, error)) (*client.Result, error) {
	request := clienttxn.GetRequest(transaction)
	call := history.Call{Request: &txn.Request{Conditions: request.Conditions, Operations: request.Operations}, Start: time.Since(l.origin)}
	result, err := commit()
	call.End, call.NotCommitted = time.Since(l.origin), errors.Is(err, client.ErrNotCommitted)
	if err == nil {
		call.Result = clienttxn.GetResult(result)
	}
	l.recorder.Record(call)
	return result, err
}

// CheckHistory requires the recorded calls to be strictly serializable.
func (l *Load) CheckHistory() {
	l.T.Helper()
	report, err := l.recorder.Check(history.Options{})
	require.NoError(l.T, err)
	require.Nil(l.T, report.Violation)
}
