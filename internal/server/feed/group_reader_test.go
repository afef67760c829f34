package feed

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	slotsPerPage                  = 20
	largeSlot          state.Slot = 1001
	remoteRoundTrip               = 100 * time.Millisecond
	backlogAppliedSlot state.Slot = 2010
)

// backlogBackend fills a page with slotsPerPage slots, or with largeSlot alone.
type backlogBackend struct {
	mockBackend
	activeVersion int
}

func (b *backlogBackend) GetActiveVersion() int       { return b.activeVersion }
func (*backlogBackend) GetClusterTime() time.Duration { return backlogAppliedSlot.GetEndTime() }

func (*backlogBackend) ReadChanges(request feed.Request) (*feed.Page, error) {
	page := &feed.Page{After: request.After, Through: min(request.After+slotsPerPage, backlogAppliedSlot), AppliedSlot: backlogAppliedSlot}
	if request.MaxBytes == 0 {
		page.Through = request.After + 1
	} else if request.After < largeSlot && largeSlot <= page.Through {
		page.Through, page.IsNextSlotLarge = largeSlot-1, true
	}
	page.IsFull = page.Through < backlogAppliedSlot
	return page, nil
}

// distantStream delays each request by remoteRoundTrip.
type distantStream struct{ net.Conn }

func (s distantStream) Write(data []byte) (int, error) {
	time.Sleep(remoteRoundTrip)
	return s.Conn.Write(data)
}

func TestBacklogInAnotherRegionTakesNoRoundTripPerPage(t *testing.T) {
	// The large slot needs two further requests. The fifth release would refuse a streaming one.
	for activeVersion, expectedRequestCount := range map[int]int{wire.Version6: 3, wire.MinVersion: 103} {
		synctest.Test(t, func(t *testing.T) {
			hosts, backend := newHosts(3, 1), &backlogBackend{activeVersion: activeVersion}
			local, remote := net.Pipe()
			defer func() { require.NoError(t, local.Close()) }()
			go func() { _ = NewService(hosts[1], backend, 1).ServeStream(remote) }() // The reader would fail too.
			startedAt, results := time.Now(), make(chan pageResult)
			reader := &GroupReader{service: NewService(hosts[0], backend, 1), region: 1, stream: distantStream{local}, leftAt: startedAt}
			go relayPages(t.Context(), func(ctx context.Context, request feed.Request) (*feed.Page, error) {
				if request.After == backlogAppliedSlot {
					return nil, io.EOF
				}
				return reader.ReadChanges(ctx, request)
			}, feed.Request{MaxBytes: minPageBytes}, results)
			for through := state.Slot(0); through < backlogAppliedSlot; {
				result := <-results
				require.NoError(t, result.err)
				require.Equal(t, through, result.page.After)
				through = result.page.Through
			}
			require.EqualValues(t, expectedRequestCount, time.Since(startedAt)/remoteRoundTrip)
		})
	}
}
