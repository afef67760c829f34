package mover

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/topology"
)

// A host.KeyStream alternates requests and pages. A replica that cannot answer closes the stream.
const (
	maxRequestBytes = 1 << 20
	// A replica waits up to maxResolveWait until it has resolved the slot of a request.
	maxResolveWait, resolvePollInterval = time.Second, 10 * time.Millisecond
	// A further replica is asked after each failure, and every hedgeInterval.
	hedgeInterval = time.Second
	// maxIdleTime is below host.StreamIdleTimeout, after which the replica closes a stream.
	maxIdleTime = host.StreamIdleTimeout / 2
)

// lister performs the listings of one placement.Mover. It reuses its streams, whose first page takes many round trips.
type lister struct {
	*Service
	readers sync.WaitGroup
	mutex   sync.Mutex
	idle    []idleStream
}

type idleStream struct {
	net.Conn
	replica topology.NodeID
	usedAt  time.Time
}

// closeStreams requires that the contexts of all listings have ended.
func (l *lister) closeStreams() {
	l.readers.Wait()
	for _, stream := range l.idle {
		_ = stream.Close() // Nothing is unsent.
	}
}

// listKeys merges the pages of two replicas, if the group has that many.
func (l *lister) listKeys(ctx context.Context, request *placement.KeyRequest, view *protocol.View) (*placement.KeyPage, error) {
	type answer struct {
		page *placement.KeyPage
		err  error
	}
	replicas := l.rankReplicas(request.Group, view)
	neededCount, openCount, answers := min(len(replicas), 2), len(replicas), make(chan answer, len(replicas))
	askNextReplica := func() {
		if len(replicas) > 0 {
			replica := replicas[0]
			replicas = replicas[1:]
			l.readers.Go(func() {
				page, err := l.readPage(ctx, replica, request)
				answers <- answer{page, err}
			})
		}
	}
	for range neededCount {
		askNextReplica()
	}
	var pages []*placement.KeyPage
	var err error
	for hedges := time.Tick(hedgeInterval); len(pages) < neededCount; {
		if len(pages)+openCount < neededCount {
			return nil, fmt.Errorf("%d replicas of group %d have listed their keys, expected %d: %w", len(pages), request.Group, neededCount, err)
		}
		select {
		case <-hedges:
			askNextReplica()
		case received := <-answers:
			if openCount--; received.err == nil {
				pages = append(pages, received.page)
			} else {
				err = received.err
				askNextReplica()
			}
		}
	}
	return placement.MergePages(pages[0], pages[len(pages)-1]), nil
}

// rankReplicas returns the replicas of group, the healthy ones first and then the nearest.
func (l *lister) rankReplicas(group int, view *protocol.View) (replicas []topology.NodeID) {
	layout := l.host.Layout
	for region := range layout.RegionCount {
		replicas = append(replicas, layout.GetNode(region, group))
	}
	getRank := func(replica topology.NodeID) int {
		rank := slices.Index(view.NearestRegions, layout.GetRegion(replica))
		if int(replica) >= len(view.Health) || view.Health[replica] != wire.Healthy {
			rank += layout.RegionCount
		}
		return rank
	}
	slices.SortStableFunc(replicas, func(a, b topology.NodeID) int { return getRank(a) - getRank(b) })
	return replicas
}

// readPage returns when ctx ends, even if a disk is stalled.
func (l *lister) readPage(ctx context.Context, replica topology.NodeID, request *placement.KeyRequest) (*placement.KeyPage, error) {
	stream, err := l.takeStream(ctx, replica)
	if err != nil {
		return nil, err
	}
	stopClosing, page := context.AfterFunc(ctx, func() { _ = stream.Close() }), new(placement.KeyPage)
	if err = host.WriteMessage(stream, request.Code); err == nil {
		err = host.ReadMessage(stream, math.MaxInt32, page.Code)
	}
	if !stopClosing() || err != nil {
		_ = stream.Close()
		return page, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idle = append(l.idle, idleStream{stream, replica, time.Now()})
	return page, nil
}

func (l *lister) takeStream(ctx context.Context, replica topology.NodeID) (stream net.Conn, err error) {
	l.mutex.Lock()
	l.idle = slices.DeleteFunc(l.idle, func(idle idleStream) bool {
		if time.Since(idle.usedAt) > maxIdleTime {
			_ = idle.Close()
		} else if stream == nil && idle.replica == replica {
			stream = idle.Conn
		} else {
			return false
		}
		return true
	})
	l.mutex.Unlock()
	switch {
	case stream != nil:
	case replica == l.host.Self:
		var served net.Conn
		stream, served = net.Pipe()
		go func() { _, _ = l.ServeStream(served), served.Close() }() // The reader sees the end of the stream.
	default:
		if stream, err = l.host.Transport.OpenStream(ctx, replica); err != nil {
			return nil, err
		}
		if _, err = stream.Write([]byte{byte(host.KeyStream)}); err != nil {
			return nil, errors.Join(err, stream.Close())
		}
	}
	return stream, nil
}

// ServeStream answers the listings of a mover, until that leaves.
func (s *Service) ServeStream(stream net.Conn) error {
	for {
		var request placement.KeyRequest
		if err := host.ReadMessage(stream, maxRequestBytes, request.Code); errors.Is(err, host.ErrNoMessage) {
			return nil
		} else if err != nil {
			return err
		}
		if group := s.host.Layout.GetGroup(s.host.Self); request.Group != group {
			return fmt.Errorf("listing is for group %d, expected %d", request.Group, group)
		}
		page, err := s.backend.ListKeys(&request)
		for deadline := time.Now().Add(maxResolveWait); page == nil && err == nil && time.Now().Before(deadline) && host.SleepContext(s.host.Context, resolvePollInterval); {
			page, err = s.backend.ListKeys(&request)
		}
		if page == nil || err != nil || host.WriteMessage(stream, page.Code) != nil {
			return nil //nolint:nilerr // The mover asks another replica, and the store reports its own failures.
		}
	}
}
