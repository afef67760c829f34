package feed

import (
	"context"
	"errors"
	"math"
	"net"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/server/host"
)

// A host.ChangeStream alternates requests and pages, but see feed.Request.IsStreaming. A replica that cannot answer closes the stream.
const maxRequestBytes = 1 << 20

// ServeStream answers the requests of another node's GroupReader, until that leaves.
func (s *Service) ServeStream(stream net.Conn) error {
	for {
		var request feed.Request
		if err := host.ReadMessage(stream, maxRequestBytes, request.Code); errors.Is(err, host.ErrNoMessage) {
			return nil
		} else if err != nil {
			return err
		}
		for isDue := true; isDue; {
			page, err := s.readLocalPage(s.host.Context, request)
			if err == nil {
				request, isDue = request.GetContinuation(page)
				err = host.WriteMessage(stream, func(c *codec.Coder) { page.Code(c, s.backend.GetActiveVersion()) })
			}
			if err != nil {
				return nil //nolint:nilerr // The reader asks another replica, and the store reports its own failures.
			}
		}
	}
}

// readLocalPage returns when ctx ends, even if the disk is stalled.
func (s *Service) readLocalPage(ctx context.Context, request feed.Request) (*feed.Page, error) {
	select {
	case s.readSemaphore <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	var page *feed.Page
	finished := make(chan error, 1)
	go func() {
		var err error
		page, err = s.backend.ReadChanges(request)
		if firstSlot := s.backend.GetFirstSlot(); err == nil && page.CompactedSlot != 0 {
			page.IsRebuilt = firstSlot == 0 || page.CompactedSlot < firstSlot
		}
		if err == nil {
			s.markDisputedPage(page)
		}
		<-s.readSemaphore
		finished <- err
	}()
	select {
	case err := <-finished:
		return page, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// exchangeMessages sends request unless that isContinuation. It closes stream if ctx ends first.
func exchangeMessages(ctx context.Context, stream net.Conn, request feed.Request, isContinuation bool) (*feed.Page, error) {
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	if !isContinuation {
		if err := host.WriteMessage(stream, request.Code); err != nil {
			return nil, err
		}
	}
	page := new(feed.Page)
	return page, host.ReadMessage(stream, math.MaxInt32, func(c *codec.Coder) { page.Code(c, 0) })
}

// observedStream calls onRead after each read with the count of all bytes so far.
type observedStream struct {
	net.Conn
	onRead     func(totalBytes int)
	totalBytes int
}

func (s *observedStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.totalBytes += byteCount
	s.onRead(s.totalBytes)
	return byteCount, err
}
