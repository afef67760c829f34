package api_test

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
)

// stallingConn stops sending after remainingBytes, until resumed is closed.
type stallingConn struct {
	net.Conn
	remainingBytes int
	onStall        func()
	resumed        <-chan struct{}
}

func (c *stallingConn) Write(data []byte) (int, error) {
	if c.remainingBytes -= len(data); c.remainingBytes < 0 {
		c.onStall()
		<-c.resumed
	}
	return c.Conn.Write(data)
}

// startStalledUploads sends uploadCount large writes, each on its own connection. It returns
// when each has stalled or ended, with a function that resumes them and returns their errors.
func (n *testNode) startStalledUploads(name string, uploadCount int) (finishUploads func() []error) {
	var (
		uploads      sync.WaitGroup
		stalledCount atomic.Int32
	)
	errs, resumed := make([]error, uploadCount), make(chan struct{})
	for index := range uploadCount {
		onStall := sync.OnceFunc(func() { stalledCount.Add(1) })
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return &stallingConn{conn, 100 << 10, onStall, resumed}, err
		}
		sender := *n
		sender.channel = n.dialWithOptions(grpc.WithContextDialer(dial))
		sender.httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return dial(ctx, address)
		}}}
		uploads.Go(func() {
			defer onStall()
			errs[index] = sender.commitOn(name, newLargeWrite())
		})
	}
	resume := sync.OnceFunc(func() { close(resumed) })
	n.t.Cleanup(resume)
	waitUntil(n.t, "the stalled uploads", func() bool { return int(stalledCount.Load()) == uploadCount })
	waitUntil(n.t, "a waiting upload", func() bool { return n.service.TakeMemoryShortage() > 0 })
	return func() []error {
		resume()
		uploads.Wait()
		return errs
	}
}

func TestSlowUploadsLeaveTheirMemoryToOthers(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		node := startNode(t, time.Hour, apitest.CommitCall)
		node.service.SetMaxMessageWait(time.Second)
		finishUploads := node.startStalledUploads(name, 12)
		waitUntil(t, "a commit beside the slow uploads", func() bool { return node.commitOn("unary", newLargeWrite()) == nil })
		require.Contains(t, finishUploads(), nil, "an upload that has room must finish")
		waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
	})
}
