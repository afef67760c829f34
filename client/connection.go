package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/dialer"
	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

var (
	errNoMessage         = errors.New("no message")
	errConnectionTimeout = fmt.Errorf("%w within %v", errNoMessage, connectionTimeout)
)

// connectionError is the end of a session.
type connectionError struct {
	address string
	cause   *status.Status
}

func (e *connectionError) Error() string {
	return fmt.Sprintf("connection to %s: %s", e.address, e.cause.Message())
}

// maintainConnection keeps a session open to e until the Client is closed.
func (c *Client) maintainConnection(e *endpoint) {
	backoff := dialer.Backoff{Min: minRedialDelay, Max: maxRedialDelay}
	for {
		startedAt := time.Now()
		err := c.runSession(e)
		c.mutex.Lock()
		if e.isConnected {
			backoff.Reset()
		} else if !e.isDiscovered {
			c.cluster.recordConnectionFailure(e.address)
		}
		e.recordSessionEnd(err, c.requestCount)
		e.mayHaveMoved = !e.isDiscovered && e.isConnected && !errors.Is(err, errNoMessage)
		c.recordDisconnection(e, &connectionError{e.address, status.Convert(err)}, c.getTime())
		isRemoved := e.isDiscovered && errors.Is(err, errOtherCluster) && c.removeFormerStandby(e) || c.forgetRemovedNode(e)
		if c.unlockAndNotify(); isRemoved || !c.waitForRedial(e, startedAt, backoff.GetNextDelay()) {
			return
		}
	}
}

// session controls the streams to one node, which share its tags and end together.
type session struct {
	disconnect context.CancelCauseFunc
	addStream  func()
}

// runSession connects to e and returns why the session has ended.
func (c *Client) runSession(e *endpoint) error {
	var streams sync.WaitGroup
	defer streams.Wait()
	ctx, disconnect := context.WithCancelCause(c.ctx)
	requests := make(chan struct{}, maxStreamCount)
	streams.Go(func() {
		disconnect(c.runStream(ctx, e, func(header apicodec.Header) {
			c.mutex.Lock()
			c.recordConnection(e, header, session{disconnect, func() { sendSignal(requests) }}, c.getTime())
			c.unlockAndNotify()
		}))
	})
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-requests:
		}
		streams.Go(func() {
			wasOpen := false // If not, it has lost no call.
			if err := c.runStream(ctx, e, func(header apicodec.Header) {
				wasOpen = true
				c.mutex.Lock()
				defer c.mutex.Unlock()
				if header.Node.ClusterID != e.node.ClusterID {
					disconnect(fmt.Errorf("a further connection reached cluster %q, expected %q", header.Node.ClusterID, e.node.ClusterID))
				}
			}); wasOpen {
				disconnect(err)
			}
		})
	}
}

// runStream opens one stream and returns why it ended. Each stream has its
// own gRPC channel, so that a connection whose peer has vanished is replaced.
func (c *Client) runStream(ctx context.Context, e *endpoint, onOpen func(apicodec.Header)) error {
	// A failed dial costs a fraction of a channel.
	conn, err := c.dialEndpoint(ctx, e)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer func() { _ = conn.Close() }() // The channel may have closed it.
	var activity connectionActivity
	channel, err := grpc.NewClient("passthrough:///"+e.address, c.getDialOptions(e, conn, &activity)...)
	if err != nil {
		return err
	}
	var sender sync.WaitGroup
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		cancel(nil)
		sender.Wait()
		_ = channel.Close() // Fails only if already closed.
	}()

	handshakeTimeout := e.getHandshakeTimeout()
	timeout := time.AfterFunc(handshakeTimeout, func() { cancel(fmt.Errorf("%w within %v", errNoMessage, handshakeTimeout)) })
	stream, header, err := openStream(metadata.NewOutgoingContext(ctx, metadata.New(c.options.Metadata)), channel)
	timeout.Stop()
	if err == nil {
		onOpen(header)
	} else if c.options.Dialer == nil {
		c.dialer.RecordHandshakeFailure(e.address, conn)
	}
	if err == nil && ctx.Err() == nil { // onOpen may have ended the session.
		sender.Go(func() { c.runSender(ctx, e, stream, &activity) })
		sender.Go(func() { cancel(c.detectDroppedConnection(ctx, e, channel, &activity)) })
		err = c.runReceiver(e, stream)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// getDialOptions returns the options of a channel whose only connection is conn.
func (c *Client) getDialOptions(e *endpoint, conn net.Conn, activity *connectionActivity) []grpc.DialOption {
	transport := insecure.NewCredentials()
	if c.options.TLS != nil {
		transport = credentials.NewTLS(c.options.TLS)
	}
	var isUsed atomic.Bool
	return []grpc.DialOption{
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if isUsed.Swap(true) {
				return nil, net.ErrClosed
			}
			return conn, nil
		}),
		grpc.WithTransportCredentials(observedCredentials{transport, func() { e.lastReadAt.Store(activity.recordRead(c.getTime())) }}),
		grpc.WithKeepaliveParams(c.getKeepaliveParameters()),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(apicodec.WindowBytes),
		grpc.WithStaticConnWindowSize(apicodec.WindowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(apicodec.Codec), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	}
}

func openStream(ctx context.Context, channel *grpc.ClientConn) (grpc.ClientStream, apicodec.Header, error) {
	stream, err := pb.NewForestampClient(channel).CommitStream(ctx)
	if err != nil {
		return nil, apicodec.Header{}, err
	}
	var message apicodec.Message
	if err := stream.RecvMsg(&message); err != nil {
		return nil, apicodec.Header{}, err
	}
	header, err := apicodec.VisitReplies(message.Data, func(apicodec.Reply) error { return nil })
	if err == nil && header.Node == nil {
		err = errors.New("first message of the stream has no node field")
	}
	return stream, header, err
}

func (c *Client) recordConnection(e *endpoint, header apicodec.Header, session session, now time.Duration) {
	e.connectionErr, e.mayHaveMoved = nil, false
	e.connectionState = connectionState{isConnected: true, session: session}
	c.handleMessage(e, header, nil, now)
	c.assignRegion(e)
	e.sendPing(c.requestCount, now)
	c.announceConnectionChange()
}

func (c *Client) recordDisconnection(e *endpoint, err error, now time.Duration) {
	e.isConnected, e.connectionErr = false, err
	// The attempts of a crashed coordinator still run, and its standby gets their results.
	if !c.options.DisableHedging {
		c.hedgeAttempts(e, now)
	}
	c.endAttempts(e, math.MaxInt64, err.Error(), now)
	e.connectionState = connectionState{}
	c.announceConnectionChange()
}

func (c *Client) announceConnectionChange() {
	close(c.connectionChanged)
	c.connectionChanged = make(chan struct{})
}

// runSender sends the flushed batches of e. If that fails, the receiver learns why.
func (c *Client) runSender(ctx context.Context, e *endpoint, stream grpc.ClientStream, activity *connectionActivity) {
	var (
		batch   []outgoingCall
		message apicodec.Message
	)
	for {
		select {
		case <-e.senderSignal:
		case <-ctx.Done():
			return
		}
		c.mutex.Lock()
		batch = c.takeUnsent(e, batch[:0], c.getTime())
		if e.countUnsent() > 0 {
			sendSignal(e.senderSignal)
		}
		message.Data = c.appendLatencies(message.Data, e)
		if e.isPingUnsent {
			message.Data, e.isPingUnsent = apicodec.AppendPing(message.Data), false
			e.bytesBeforePing, e.bytesAfterPing = e.bytesAfterPing, 0
		}
		c.unlockAndNotify()

		for _, call := range batch {
			message.Data = apicodec.AppendCall(message.Data, call.Call, txn.RequestID(call.id), call.timeout)
		}
		if clear(batch); len(message.Data) > 0 {
			if activity.recordSend(len(message.Data)); stream.SendMsg(&message) != nil {
				return
			}
		}
		message.Reset()
	}
}

func (c *Client) runReceiver(e *endpoint, stream grpc.ClientStream) error {
	var decoder replyDecoder
	for message := new(apicodec.Message); ; message.Reset() {
		if err := stream.RecvMsg(message); err != nil {
			return err
		}
		e.receivingCount.Add(1)
		header, replies, err := decoder.decodeMessage(message)
		if err == nil {
			c.mutex.Lock()
			c.handleMessage(e, header, replies, c.getTime())
			c.unlockAndNotify()
		}
		if e.receivingCount.Add(-1); err != nil {
			return err
		}
		clear(replies)
	}
}

func (c *Client) handleMessage(e *endpoint, header apicodec.Header, replies []receivedReply, now time.Duration) {
	if header.Node != nil {
		c.recordNode(e, header)
	}
	if !e.isConnected {
		return
	}
	c.recordClusterTime(e, header, now)
	e.lastHeardAt, e.isLagging = now, header.IsLagging
	e.isUnavailable, e.commitLatency = header.IsUnavailable, header.CommitLatency
	if header.Pong && e.isPongAwaited {
		if e.recordPong(now); e.region.roundTrip == 0 {
			c.updateRegions() // The next tick of an idle client may come after its first call.
		}
	}
	// A message adds at most one sample to each mean.
	var stampWait time.Duration
	transferTime := e.getTransferTime()
	for _, acknowledgement := range header.Acknowledgements {
		stampWait = max(stampWait, e.markStamped(acknowledgement, now))
	}
	resultDelay, hasNextResult := time.Duration(0), false
	for _, reply := range replies {
		switch answered := e.getAttempt(reply.tag); {
		case answered == nil: // The attempt has timed out.
		case reply.err != nil:
			answered.call.reportsLatency = answered.call.reportsLatency || answered.isHedged
			failure := answered.call.convertIDRefusal(reply.err, header.ClusterTime)
			c.endAttempt(e, e.takeAttempt(reply.tag), failure, now)
		default:
			// The result of a hedge may be a copy, which says nothing about earlier calls.
			if answered.isStamped && !answered.isHedge && reply.tag >= e.nextResultTag {
				e.nextResultTag, resultDelay, hasNextResult = reply.tag+1, now-answered.dueAt, true
			}
			e.recordLatency(answered.call, now)
			c.completeCall(e.takeAttempt(reply.tag), reply.result)
		}
	}
	if stampWait > 0 {
		c.recordDelay(e, stepStamp, stampWait-transferTime, now)
	}
	if hasNextResult {
		c.recordDelay(e, stepResult, resultDelay, now)
	}
}
