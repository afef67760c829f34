package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/dialer"
	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

// ErrClosed is the cause of the errors of a Client that is closed.
var ErrClosed = errors.New("client is closed")

// Client is safe for concurrent use. Use one per process and region.
//
// One mutex guards all routing state, and is held only for bookkeeping:
// encoding, decoding, I/O and callbacks happen outside it. Each stream has a
// receiving and a sending goroutine, and one monitor goroutine replaces
// per-request timers.
type Client struct {
	options       Options
	origin        time.Time // The zero of getTime.
	ctx           context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	monitorSignal chan struct{}
	totals        *inFlightTotals
	cluster       *clusterSelection
	dialer        *dialer.Dialer

	separatesLargeCalls bool

	isDeliveringRefusal atomic.Bool

	mutex        sync.Mutex
	endpoints    []*endpoint
	regions      []*region     // In order of preference.
	currentIndex int           // Of the endpoint that collects the current batch.
	lastFlushAt  time.Duration // Of a batch on any endpoint.
	lastTickAt   time.Duration
	briefStalls  briefStalls
	requestCount int
	// requestCountWithStandby is requestCount when the region last had two available nodes.
	requestCountWithStandby int
	inFlightCount           int
	largeCallClient         *Client
	mediumCallClient        *Client
	// recentRequestBytes counts from rateMeasuredAt.
	recentRequestBytes int
	rateMeasuredAt     time.Duration
	requestCountAtRate int // requestCount at rateMeasuredAt.
	retries            retryHeap
	unrouted           []attempt // Wait for a connection, oldest first.
	refused            []*call   // See deliverRefusal.
	// The callbacks of this list run when the mutex is released.
	firstFinished, lastFinished *call
	retryBudget                 budget
	hedgeBudget                 budget
	isMonitorIdle               bool // Its next tick is more than tickInterval away.
	isClosed                    bool
	// connectionChanged is closed and replaced when a connection opens or fails.
	connectionChanged chan struct{}
	// messageReceived, if not nil, is closed by the next message from any node.
	messageReceived chan struct{}

	unreportedFailures []apicodec.Latency
}

// New returns a Client that connects in the background.
func New(options Options) (*Client, error) {
	c, err := newDisconnectedClient(options)
	if err != nil {
		return nil, err
	}
	c.separatesLargeCalls = true
	c.startGoroutines()
	return c, nil
}

func (c *Client) startGoroutines() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, e := range c.endpoints {
		c.goroutines.Go(func() { c.maintainConnection(e) })
	}
	c.goroutines.Go(c.runMonitor)
}

func newDisconnectedClient(options Options) (*Client, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	c := createClient(options)
	for _, address := range options.Endpoints {
		c.endpoints = append(c.endpoints, newEndpoint(address, false))
	}
	for _, address := range options.FallbackEndpoints {
		if !slices.Contains(options.Endpoints, address) {
			c.endpoints = append(c.endpoints, newEndpoint(address, true))
		}
	}
	return c, nil
}

// createClient returns a Client without endpoints.
func createClient(options Options) *Client {
	c := &Client{
		options:           options,
		origin:            options.Clock(),
		totals:            new(inFlightTotals),
		cluster:           newClusterSelection(options.ClusterID),
		dialer:            new(dialer.Dialer),
		monitorSignal:     make(chan struct{}, 1),
		retryBudget:       newBudget(retryTokensPerRequest, maxRetryTokens),
		hedgeBudget:       newBudget(hedgeTokensPerRequest, maxHedgeTokens),
		connectionChanged: make(chan struct{}),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// WaitUntilConnected returns when an endpoint is connected, or with the error of
// each when all have failed. Calling it is optional: a transaction waits for a
// connection by itself.
func (c *Client) WaitUntilConnected(ctx context.Context) error {
	for {
		c.mutex.Lock()
		changed := c.connectionChanged
		isConnected, err := c.getConnectionState()
		if err != nil { // The caller may poll.
			for _, e := range c.endpoints {
				sendSignal(e.redialSignal)
			}
		}
		c.mutex.Unlock()
		if isConnected || err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-c.ctx.Done():
			return ErrClosed
		}
	}
}

// getConnectionState returns an error only if every endpoint has failed.
func (c *Client) getConnectionState() (isConnected bool, err error) {
	var failures []error
	for _, e := range c.endpoints {
		if e.isConnected {
			return true, nil
		}
		if e.connectionErr != nil {
			failures = append(failures, e.connectionErr)
		}
	}
	if len(failures) < len(c.endpoints) {
		return false, nil
	}
	return false, errors.Join(failures...)
}

// Commit runs the transaction and returns its Result or an *Error.
func (c *Client) Commit(ctx context.Context, transaction *Txn) (*Result, error) {
	call, invalid := newCall(transaction)
	if err := ctx.Err(); err != nil {
		return nil, call.newError(&txn.Error{Code: txn.CodeUnknown, Message: err.Error()}, err)
	} else if invalid != nil {
		return nil, call.newError(invalid, nil)
	}
	return c.selectClient(call, transaction).runCall(ctx, call)
}

func (c *Client) runCall(ctx context.Context, call *call) (result *Result, err error) {
	done := make(chan struct{}) // It is not pooled, because a channel must not enter or leave a testing/synctest bubble.
	if err := c.startCall(call, func(callResult *Result, callErr error) {
		result, err = callResult, callErr
		close(done)
	}); err != nil {
		return nil, err
	}
	select {
	case <-done:
	case <-ctx.Done():
		c.mutex.Lock()
		failure := &txn.Error{Code: txn.CodeUnknown, Message: ctx.Err().Error()}
		if _, err := c.getConnectionState(); err != nil {
			failure.Message += ": " + err.Error()
		}
		c.failCall(call, failure, ctx.Err())
		c.unlockAndNotify()
		<-done
	}
	return result, err
}

// CommitAsync starts the transaction without blocking; transaction and its
// values may be reused on return. callback runs exactly once, with a Result or
// an *Error, possibly before CommitAsync returns and concurrently with other
// callbacks. It delays other results while it runs, so it must not block. It may
// call CommitAsync, but not Close.
func (c *Client) CommitAsync(transaction *Txn, callback func(*Result, error)) {
	if call, invalid := newCall(transaction); invalid != nil {
		c.deliverRefusal(callback, call.newError(invalid, nil))
	} else if err := c.selectClient(call, transaction).startCall(call, callback); err != nil {
		c.deliverRefusal(callback, err)
	}
}

// deliverRefusal runs the callback of a call that has not started. A callback may submit again and be
// refused again, so while one runs, further ones are left to the monitor. That bounds the stack.
func (c *Client) deliverRefusal(callback func(*Result, error), err error) {
	if c.isDeliveringRefusal.CompareAndSwap(false, true) {
		defer c.isDeliveringRefusal.Store(false)
		callback(nil, err)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		time.AfterFunc(tickInterval, func() { callback(nil, err) })
		return
	}
	c.refused = append(c.refused, &call{callback: callback, err: err})
	c.wakeMonitor()
}

func (c *Client) queueRefusals() {
	for _, refused := range c.refused {
		c.queueCallback(refused)
	}
	c.refused = nil
}

// startCall returns an error if it refuses call, and otherwise passes its outcome to callback.
func (c *Client) startCall(call *call, callback func(*Result, error)) (err error) {
	call.submittedAt = c.getTime()
	c.mutex.Lock()
	defer c.unlockAndNotify()
	byteCount := int64(len(call.body))
	switch previousCount, previousBytes := c.totals.addCalls(1, byteCount); {
	case c.isClosed:
		err = call.newError(errClosed, ErrClosed)
	case previousCount >= int64(c.options.MaxInFlight):
		err = call.newError(errTooManyInFlight, nil)
	case previousBytes >= int64(c.options.MaxInFlightBytes):
		err = call.newError(errTooManyBytes, nil)
	}
	if err != nil {
		c.totals.addCalls(-1, -byteCount)
		call.body = nil // Its slab may stay in memory much longer.
		return err
	}
	c.inFlightCount++
	c.requestCount++
	call.callback, call.reportsLatency = callback, c.requestCount > 1
	c.recentRequestBytes += len(call.body)
	c.retryBudget.addRequest()
	c.hedgeBudget.addRequest()
	c.startAttempt(call, call.submittedAt)
	c.wakeMonitor()
	return nil
}

// Close ends all unfinished transactions with an error and closes the connections.
func (c *Client) Close() {
	c.mutex.Lock()
	c.isClosed = true
	c.queueRefusals()
	for _, call := range c.retries {
		c.failCall(call, errClosed, ErrClosed)
	}
	c.failAttempts(c.unrouted)
	for _, e := range c.endpoints {
		c.failAttempts(e.attempts)
	}
	others := [...]*Client{c.mediumCallClient, c.largeCallClient}
	c.unlockAndNotify()
	for _, other := range others {
		if other != nil {
			other.Close()
		}
	}
	c.cancel()
	c.goroutines.Wait()
}

func (c *Client) failAttempts(attempts []attempt) {
	for _, attempt := range attempts {
		if attempt.call != nil {
			c.failCall(attempt.call, errClosed, ErrClosed)
		}
	}
}

func (c *Client) getTime() time.Duration { return c.options.Clock().Sub(c.origin) }

// unlockAndNotify releases the mutex and runs the callbacks of the finished calls.
func (c *Client) unlockAndNotify() {
	next := c.firstFinished
	c.firstFinished, c.lastFinished = nil, nil
	c.mutex.Unlock()
	for next != nil {
		finished := next
		next = finished.nextFinished
		finished.notifyCaller()
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
