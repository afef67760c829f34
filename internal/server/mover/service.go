// Package mover drives placement.Mover on a server, and lists this replica's keys for the movers of other nodes.
package mover

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	pollInterval   = 4 * time.Millisecond
	reportInterval = 100 * time.Millisecond
	actionTimeout  = 5 * time.Second
)

// Backend is the node behind a Service. Its methods are safe for concurrent use.
type Backend interface {
	// SubmitRequest is that of cluster.Coordinator.
	SubmitRequest(ctx context.Context, request *txn.Request) txn.Reply
	// GetView returns the latest view, or nil before the first.
	GetView() *protocol.View
	// ListKeys reads this node's replica. It returns nil while that is behind, and fails if it must not serve data.
	ListKeys(request *placement.KeyRequest) (*placement.KeyPage, error)
}

// Service is safe for concurrent use.
type Service struct {
	host    *host.Host
	backend Backend
}

// NewService returns the Service of a node.
func NewService(h *host.Host, backend Backend) *Service { return &Service{host: h, backend: backend} }

// MoveShards ends the move that the cluster state has, if any, and then moves shards until goal is reached. It passes its progress
// to report on the calling goroutine. It retries until ctx ends, which leaves the current move to the next call on any node.
func (s *Service) MoveShards(ctx context.Context, goal placement.Goal, report func(placement.Progress)) error {
	machine := placement.NewMover(placement.Config{
		Goal: goal, Tuning: placement.DefaultTuning, Layout: s.host.GetLayout().GetInitial(), Seed: rand.Uint64(),
		RequestWindow: time.Duration(s.host.GetCluster().RequestWindowSeconds) * time.Second,
	})
	defer func() { report(machine.Progress) }()
	lister := &lister{Service: s}
	defer lister.closeStreams()
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	completions, polls, reports := make(chan *placement.Action), time.Tick(pollInterval), time.Tick(reportInterval)
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-reports:
			report(machine.Progress)
		case action := <-completions:
			machine.CompleteAction(s.host.Clock.GetMonotonic(), action)
		case <-polls:
		}
		view := s.backend.GetView()
		if view == nil || !view.Synchronized {
			continue
		}
		for _, action := range machine.Poll(s.host.Clock.GetMonotonic(), view) {
			workers.Go(func() {
				s.performAction(ctx, action, lister, view)
				select {
				case completions <- action:
				case <-ctx.Done():
				}
			})
		}
		if isFinished, err := machine.GetResult(); isFinished {
			return err
		}
	}
}

func (s *Service) performAction(ctx context.Context, action *placement.Action, lister *lister, view *protocol.View) {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	if action.Request != nil {
		action.Reply = s.backend.SubmitRequest(ctx, action.Request)
	} else {
		action.Page, action.Err = lister.listKeys(ctx, action.Listing, view)
	}
}
