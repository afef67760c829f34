package objectstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// stallTimeout is how long the server may neither accept nor send a byte while the caller waits for it.
const stallTimeout = 20 * time.Second

var errStalled = fmt.Errorf("the transfer has made no progress for %v", stallTimeout)

// progressTransport applies stallTimeout to every phase of a request: the connection, both bodies and the wait between them.
type progressTransport struct{ http.RoundTripper }

func (t progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer timer.Stop()
	request = request.WithContext(ctx)
	var hasReturned atomic.Bool // A server may answer before it has read the body.
	defer hasReturned.Store(true)
	if request.Body != nil && request.Body != http.NoBody {
		request.GetBody, request.Body = nil, requestBody{request.Body, func() {
			if !hasReturned.Load() {
				timer.Reset(stallTimeout)
			}
		}}
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		cancel(err)
		return nil, err
	}
	response.Body = responseBody{response.Body, timer, cancel}
	return response, nil
}

// requestBody is read again once the connection has accepted the previous bytes.
type requestBody struct {
	io.ReadCloser
	reportProgress func()
}

func (b requestBody) Read(buffer []byte) (int, error) {
	b.reportProgress()
	return b.ReadCloser.Read(buffer)
}

// responseBody runs timer only during a Read, so its consumer may pause.
type responseBody struct {
	io.ReadCloser
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func (b responseBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(stallTimeout)
	defer b.timer.Stop()
	// The body of a chunked response would block until all of buffer is full.
	return b.ReadCloser.Read(buffer[:min(len(buffer), 64<<10)])
}

func (b responseBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
