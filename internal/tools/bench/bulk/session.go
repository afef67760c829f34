// Package bulk runs the large, unmeasured requests of a benchmark: it loads the
// initial data and serves the final read.
package bulk

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/tools/history"
	"github.com/forestamp/forestamp/internal/tools/importer"
)

// MaxBatchOperationCount and MaxBatchBytes bound one request of the final read.
const (
	MaxBatchOperationCount = 500
	MaxBatchBytes          = 128 << 10
)

// Session commits requests like an importer.Session, and can add them to a history.
type Session struct {
	// regions holds a session that begins with each committer. Writes use the first.
	regions  []*regionSession
	timeline *load.Timeline // Nil if nothing is recorded.
}

type regionSession struct {
	*importer.Session
	readCount atomic.Int64 // In flight.
}

// NewSession returns a session with a committer for each region, in order of preference.
func NewSession(committers []load.Committer, timeline *load.Timeline) *Session {
	var blocking []importer.Committer
	for _, committer := range committers {
		blocking = append(blocking, importer.CommitterFunc(func(_ context.Context, transaction *client.Txn) (result *client.Result, err error) {
			done := make(chan struct{})
			committer.CommitAsync(transaction, func(received *client.Result, receivedErr error) {
				result, err = received, receivedErr
				close(done)
			})
			<-done
			return result, err
		}))
	}
	s := &Session{timeline: timeline}
	for first := range blocking {
		s.regions = append(s.regions, &regionSession{Session: importer.NewSession(slices.Concat(blocking[first:], blocking[:first])...)})
	}
	return s
}

// SetStallTimeout sets importer.Session.StallTimeout.
func (s *Session) SetStallTimeout(timeout time.Duration) {
	for _, region := range s.regions {
		region.StallTimeout = timeout
	}
}

// Commit implements importer.Committer. Only the region of a large read loads its values, so all regions share the reads.
func (s *Session) Commit(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
	region := s.regions[0]
	if clienttxn.GetRequest(transaction).IsReadOnly() {
		region = slices.MinFunc(s.regions, func(a, b *regionSession) int { return cmp.Compare(a.readCount.Load(), b.readCount.Load()) })
		region.readCount.Add(1)
		defer region.readCount.Add(-1)
	}
	return region.Commit(ctx, transaction)
}

// WithoutHistory returns a view of s that records no call.
func (s *Session) WithoutHistory() *Session { return &Session{regions: s.regions} }

// CommitAndRecord is Commit that also adds the call to the history.
func (s *Session) CommitAndRecord(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
	if s.timeline == nil {
		return s.Commit(ctx, transaction)
	}
	start := s.timeline.GetTime()
	result, err := s.Commit(ctx, transaction)
	call := history.Call{Request: clienttxn.GetRequest(transaction), Start: start, End: s.timeline.GetTime()}
	if err == nil {
		call.Result = clienttxn.GetResult(result)
	}
	s.timeline.RecordCall(call)
	return result, err
}
