package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// minRetryDelay is the least time between two calls of one request. Up to as much again is added at random.
const minRetryDelay = 50 * time.Millisecond

// Coordinator submits a node's own requests.
type Coordinator interface {
	GetClusterTime() time.Duration
	// SubmitRequest makes one call. If ctx ends first, the reply has txn.CodeUnknown.
	SubmitRequest(ctx context.Context, request *txn.Request) txn.Reply
}

// Store reads and changes the system rows through a node's coordinator. It is safe for concurrent use.
// A method that takes a context retries until that ends, so the context needs a deadline.
type Store struct {
	coordinator Coordinator
	layout      atomic.Pointer[topology.Layout] // That of init.
	cached      atomic.Pointer[State]
}

// NewStore returns the Store of a cluster that was initialized with layout.
func NewStore(coordinator Coordinator, layout topology.Layout) *Store {
	s := &Store{coordinator: coordinator}
	s.SetInitialLayout(layout)
	return s
}

// SetInitialLayout replaces the layout of NewStore, and resets the cached state. It must precede the coordinator's start.
func (s *Store) SetInitialLayout(layout topology.Layout) {
	s.layout.Store(&layout)
	s.cached.Store(NewFirstState(layout))
}

// GetCachedState returns the latest state that this node knows, which may be outdated. It needs no other node.
func (s *Store) GetCachedState() *State { return s.cached.Load() }

// AdoptState makes a committed state the cached one, unless that is as recent.
func (s *Store) AdoptState(state *State) {
	for cached := s.cached.Load(); cached.Epoch < state.GetEpoch() && !s.cached.CompareAndSwap(cached, state); {
		cached = s.cached.Load()
	}
}

// ReadState returns a state that includes every update that had returned before the call.
func (s *Store) ReadState(ctx context.Context) (*State, error) {
	return s.UpdateState(ctx, func(*State) error { return nil })
}

// UpdateState atomically applies update to the current state, and returns the result. It raises the epoch
// if update changes anything. It calls update again after a concurrent change, and returns its error as it is.
// After any other error, one of those calls may have taken effect, or may yet do so while the state is unchanged.
func (s *Store) UpdateState(ctx context.Context, update func(*State) error) (next *State, err error) {
	err = s.updateRow(ctx, StateKey, func(row txn.Row) (request *txn.Request, err error) {
		current, err := DecodeStateRow(row, *s.layout.Load())
		if err == nil {
			s.AdoptState(current)
			next, request, err = PrepareUpdate(current, row.Version, update)
		}
		return request, err
	})
	if err != nil {
		return nil, err
	}
	s.AdoptState(next)
	return next, nil
}

// updateRow reads the row key and commits the conditional write that prepare returns, until one applies or prepare returns none.
func (s *Store) updateRow(ctx context.Context, key string, prepare func(txn.Row) (*txn.Request, error)) error {
	for {
		row, err := s.readRow(ctx, key)
		if err != nil {
			return err
		}
		request, err := prepare(row)
		if request == nil || err != nil {
			return err
		}
		if result, err := s.CommitRequest(ctx, *request); err != nil || result.IsCommitted() {
			return err
		}
	}
}

func (s *Store) readRow(ctx context.Context, key string) (txn.Row, error) {
	result, err := s.CommitRequest(ctx, NewReadRequest(key))
	if err != nil {
		return txn.Row{}, err
	}
	return GetRow(result), nil
}

// CommitRequest gives content an ID and submits it until it has a result. It applies at most once.
func (s *Store) CommitRequest(ctx context.Context, content txn.Request) (*txn.Result, error) {
	var request *txn.Request
	for mayHaveEffect := false; ; {
		if !mayHaveEffect { // The time in an earlier ID may be from before the node had cluster time.
			request = new(content)
			request.ID = txn.NewRequestID(time.Unix(0, int64(s.coordinator.GetClusterTime())), rand.Uint64(), rand.Uint64())
		}
		reply := s.coordinator.SubmitRequest(ctx, request)
		if reply.Err == nil {
			return reply.Result, nil
		}
		mayHaveEffect = mayHaveEffect || reply.Err.IsOutcomeUnknown() && !reply.Err.IsNotAttempted && !request.IsReadOnly()
		if code := reply.Err.Code; code == txn.CodeInvalid || code == txn.CodeExpired && mayHaveEffect {
			return nil, reply.Err
		}
		select {
		case <-time.After(max(reply.Err.RetryAfter, minRetryDelay) + rand.N(minRetryDelay)):
		case <-ctx.Done():
			if mayHaveEffect {
				return nil, fmt.Errorf("the outcome is unknown; the last call ended with: %w", reply.Err)
			}
			return nil, reply.Err
		}
	}
}
