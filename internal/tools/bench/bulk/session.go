// Package bulk runs the large, unmeasured requests of a benchmark: it loads the
// initial data and serves the final read.
package bulk

import (
	"context"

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

// Session is an importer.Session that can add its calls to a history.
type Session struct {
	*importer.Session
	timeline *load.Timeline // Nil if nothing is recorded.
}

// NewSession is like importer.NewSession.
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
	return &Session{importer.NewSession(blocking...), timeline}
}

// WithoutHistory returns a view of s that records no call.
func (s *Session) WithoutHistory() *Session { return &Session{Session: s.Session} }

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
