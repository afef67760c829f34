package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const (
	// A node sends a heartbeat every 100 ms, so one that is silent for watchSilenceTimeout is replaced.
	watchSilenceTimeout  = 5 * time.Second
	watchRetryDelay      = 200 * time.Millisecond
	watchWarningInterval = 5 * time.Second
	// A stream from another region ends for a usable local node once it has lasted for a delay. That doubles while such returns fail.
	minWatchReturnDelay, maxWatchReturnDelay = time.Second, 5 * time.Minute
	// A node's default start is at least watchStartMargin before the arrival of the request.
	watchStartMargin = 250 * time.Millisecond
	// The responses that arrive while the consumer is busy become one batch, up to maxMergedBytes.
	maxMergedBytes = 1 << 20
)

// WatchOptions selects a part of the change feed. The zero value selects all of it from now on: every
// transaction that is submitted after the call of Watch, and possibly some from the second before.
type WatchOptions struct {
	// AfterToken is of a WatchBatch, a Transaction or an export, from any region of this cluster.
	AfterToken string
	// AfterTime, without an AfterToken, starts with the first transaction whose commit time is later.
	AfterTime time.Time
	// KeyPatterns, such as "{*}/balance", selects the transactions that write a matching key, whole. "*" matches any text.
	KeyPatterns []string
	// SplitIndex selects one of SplitCount disjoint parts, by the shard of each transaction's first key.
	SplitIndex, SplitCount uint32
	// OnInterruption receives each failure after which Watch tries another node. By default, slog gets a warning at most every 5 s.
	OnInterruption func(error)
}

// WatchBatch is the next part of the feed. One without transactions is a heartbeat.
type WatchBatch struct {
	Transactions []Transaction // By ascending position.
	// Token resumes the feed after this batch.
	Token string
	// Every selected transaction with a commit time up to ResolvedTime has been delivered.
	ResolvedTime time.Time
}

// Transaction is a committed write.
type Transaction struct {
	Position  Position
	RequestID RequestID
	// Changes holds the new state of each key that it wrote, in key order. A removed key has Version 0.
	Changes []Row
	// Token resumes the feed after this transaction.
	Token string
}

// TokenExpiredError reports that the cluster no longer retains the changes that follow the start of a Watch.
type TokenExpiredError struct {
	Message string
	// OldestToken is the earliest from which a Watch can start, or empty if that is unknown.
	OldestToken string
}

func (e *TokenExpiredError) Error() string { return "token expired: " + e.Message }

// Watch yields each committed write once, whole and in position order. It resumes on another node after
// any failure that may pass, for as long as ctx lasts. It ends with one error: the cause of ctx, ErrClosed,
// a *TokenExpiredError, a node's refusal of options or of the certificate, or an untrusted certificate of all listed nodes.
func (c *Client) Watch(ctx context.Context, options WatchOptions) iter.Seq2[*WatchBatch, error] {
	calledAt := c.getTime()
	return func(yield func(*WatchBatch, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()
		request := newWatchRequest(options)
		if _, err := proto.Marshal(request); err != nil {
			yield(nil, fmt.Errorf("watch options: %w", err))
			return
		}
		var warnedAt time.Time
		for failureCount, returnDelay := 0, minWatchReturnDelay; ; failureCount++ {
			startedAt, returnsToLocal := c.getTime(), false
			err := c.runWatchStream(ctx, request, calledAt, failureCount, func(batch *WatchBatch, isRemote bool) bool {
				if previous := request.GetAfterToken(); previous != "" && previous != batch.Token {
					if failureCount = -1; !isRemote {
						returnDelay = minWatchReturnDelay
					}
				}
				request.Start = &pb.WatchRequest_AfterToken{AfterToken: batch.Token}
				if !yield(batch, nil) {
					return false
				}
				returnsToLocal = isRemote && c.getTime()-startedAt >= returnDelay && c.hasUsableLocalEndpoint()
				return !returnsToLocal
			})
			if returnsToLocal {
				failureCount, returnDelay = -1, min(2*returnDelay, maxWatchReturnDelay)
				continue
			}
			if err == nil {
				return
			} else if errors.Is(err, errStartRewound) {
				failureCount--
				continue
			}
			if final := cmp.Or(context.Cause(ctx), getFinalWatchError(err)); final != nil {
				yield(nil, final)
				return
			}
			if cause := status.Convert(err).Message(); options.OnInterruption != nil {
				options.OnInterruption(errors.New(cause))
			} else if time.Since(warnedAt) >= watchWarningInterval {
				warnedAt = time.Now()
				slog.WarnContext(ctx, "forestamp: the watch resumes", "cause", cause)
			}
			c.pingEndpoints()
			select {
			case <-ctx.Done():
			case <-time.After(watchRetryDelay):
			}
		}
	}
}

func newWatchRequest(options WatchOptions) *pb.WatchRequest {
	request := &pb.WatchRequest{KeyPatterns: options.KeyPatterns, SplitIndex: options.SplitIndex, SplitCount: options.SplitCount}
	if options.AfterToken != "" {
		request.Start = &pb.WatchRequest_AfterToken{AfterToken: options.AfterToken}
	} else if !options.AfterTime.IsZero() {
		request.Start = &pb.WatchRequest_AfterTimeUs{AfterTimeUs: options.AfterTime.UnixMicro()}
	}
	return request
}

// getFinalWatchError returns nil if another node, or a later attempt, may succeed.
func getFinalWatchError(err error) error {
	failure := status.Convert(err)
	for _, detail := range failure.Details() {
		if detail, ok := detail.(*pb.Error); ok && detail.Code == pb.Error_TOKEN_EXPIRED {
			return &TokenExpiredError{detail.Message, detail.OldestToken}
		} else if ok && detail.Code == pb.Error_OVERLOADED {
			return nil
		}
	}
	switch failure.Code() {
	case codes.InvalidArgument, codes.ResourceExhausted, codes.Unimplemented, codes.Unauthenticated, codes.PermissionDenied:
		return errors.New("watch refused: " + failure.Message())
	}
	return nil
}

// certificateAlerts holds the texts of the TLS alerts with which a node refuses a client's certificate. gRPC passes on only the text.
var certificateAlerts = []string{"bad certificate", "certificate required", "expired certificate", "unknown certificate authority"}

// findCertificateRefusal returns a status if a node has refused its last session because of the client's certificate, or if
// the certificate of every listed node is untrusted. Otherwise it returns nil, since another cluster may have reused one address.
func (c *Client) findCertificateRefusal() (untrusted error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	mayTrustNode := false
	for _, e := range c.endpoints {
		failure, hasFailed := errors.AsType[*connectionError](e.connectionErr)
		hasText := func(text string) bool { return hasFailed && strings.Contains(failure.cause.Message(), text) }
		switch {
		case hasFailed && failure.cause.Code() == codes.Unauthenticated:
			return failure.cause.Err()
		case slices.ContainsFunc(certificateAlerts, func(alert string) bool { return hasText("remote error: tls: " + alert) }):
			return status.Error(codes.Unauthenticated, failure.Error())
		case e.isDiscovered:
		case hasText("tls: failed to verify certificate"):
			untrusted = status.Error(codes.Unauthenticated, failure.Error())
		default:
			mayTrustNode = true
		}
	}
	if mayTrustNode {
		return nil
	}
	return untrusted
}

// pingEndpoints asks the nodes whether they are available, which a Client without calls learns only rarely.
func (c *Client) pingEndpoints() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, e := range c.endpoints {
		if now := c.getTime(); now-e.lastHeardAt >= time.Second {
			e.sendPing(c.requestCount, now)
		}
	}
}

// selectWatchAddress rotates through the usable endpoints, or else the connected ones, beginning with the nearest region. All are of the Client's cluster.
func (c *Client) selectWatchAddress(ctx context.Context, failureCount int) (address, clusterID string, isRemote bool, err error) {
	for isStarting := true; isStarting; { // Another endpoint may be about to name a different cluster.
		if err := c.WaitUntilConnected(ctx); err != nil {
			return "", "", false, cmp.Or(c.findCertificateRefusal(), err)
		}
		c.mutex.Lock()
		isStarting = c.isStarting(c.getTime())
		if c.mutex.Unlock(); isStarting {
			time.Sleep(minProbeInterval)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.disconnectOtherClusters()
	connected := slices.DeleteFunc(slices.Clone(c.endpoints), func(e *endpoint) bool { return !e.isConnected })
	if len(connected) == 0 {
		return "", "", false, errors.New("no endpoint is connected")
	}
	now := c.getTime()
	if usable := slices.DeleteFunc(slices.Clone(connected), func(e *endpoint) bool { return !e.isUsable(now) }); len(usable) > 0 {
		connected = usable
	}
	c.cluster.hasRoutedCall.Store(true)
	slices.SortStableFunc(connected, func(a, b *endpoint) int { return cmp.Compare(a.region.rank, b.region.rank) })
	selected := connected[failureCount%len(connected)]
	return selected.address, selected.node.ClusterID, selected.region.isRemote(), nil
}

func (c *Client) hasUsableLocalEndpoint() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.getTime()
	return slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return e.isUsable(now) && !e.region.isRemote() })
}

var errStartRewound = errors.New("the default start follows the call of Watch")

// runWatchStream uses a connection of its own, so that a slow consumer delays no commit. It returns nil once accept has returned false.
// If a request without a start arrives too long after calledAt, it sets a start that is earlier by that delay, and returns errStartRewound.
func (c *Client) runWatchStream(
	ctx context.Context, request *pb.WatchRequest, calledAt time.Duration, failureCount int, accept func(batch *WatchBatch, isRemote bool) bool,
) error {
	address, clusterID, isRemote, err := c.selectWatchAddress(ctx, failureCount)
	if err != nil {
		return err
	}
	e := newEndpoint(address, false)
	conn, err := c.dialEndpoint(ctx, e)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }() // The channel may have closed it.
	channel, err := grpc.NewClient("passthrough:///"+address, c.getDialOptions(e, conn, new(connectionActivity))...)
	if err != nil {
		return err
	}
	defer func() { _ = channel.Close() }() // Fails only if already closed.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	isReceiving := make(chan bool)
	go detectSilence(ctx, e, isReceiving, cancel)
	setReceiving := func(value bool) {
		select {
		case isReceiving <- value:
		case <-ctx.Done():
		}
	}
	stream, err := pb.NewForestampClient(channel).Watch(metadata.NewOutgoingContext(ctx, metadata.New(c.options.Metadata)), request)
	if err == nil {
		err = checkWatchCluster(stream, address, clusterID)
	}
	delay := c.getTime() - calledAt
	var batch *WatchBatch
	if err == nil {
		batch, _, err = receiveBatch(stream)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	} else if request.Start == nil && delay > watchStartMargin {
		request.Start = &pb.WatchRequest_AfterTimeUs{AfterTimeUs: batch.ResolvedTime.Add(-delay).UnixMicro()}
		return errStartRewound
	}
	batches := make(chan *WatchBatch, 1)
	go func() {
		defer close(batches)
		err = mergeBatches(ctx, batches, func() (*WatchBatch, int, error) {
			setReceiving(true)
			defer setReceiving(false)
			return receiveBatch(stream)
		})
	}()
	for ; batch != nil; batch = <-batches {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if !accept(batch, isRemote) {
			return nil
		}
	}
	return cmp.Or(context.Cause(ctx), err)
}

// checkWatchCluster waits for the headers of stream, whose new connection to address may have led elsewhere. Earlier releases name no cluster.
func checkWatchCluster(stream pb.Forestamp_WatchClient, address, expectedID string) error {
	headers, err := stream.Header()
	if ids := headers.Get(apicodec.ClusterIDHeader); len(ids) > 0 && expectedID != "" && ids[0] != expectedID {
		return fmt.Errorf("%s has led to cluster %q, expected %s", address, ids[0], expectedID)
	}
	return err
}

// mergeBatches sends the results of receive to batches, which has capacity 1, and joins each with one that is still there.
// A consumer that needs longer for a batch than the interval of heartbeats would otherwise fall behind an idle feed.
func mergeBatches(ctx context.Context, batches chan *WatchBatch, receive func() (_ *WatchBatch, byteCount int, _ error)) error {
	for queuedBytes := 0; ; {
		batch, byteCount, err := receive()
		if err != nil {
			return err
		}
		if queuedBytes+byteCount <= maxMergedBytes {
			select {
			case queued := <-batches:
				batch.Transactions, byteCount = append(queued.Transactions, batch.Transactions...), queuedBytes+byteCount
			default:
			}
		}
		select {
		case batches <- batch:
			queuedBytes = byteCount
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// detectSilence cancels a stream on which no byte arrives for watchSilenceTimeout while it is being read.
func detectSilence(ctx context.Context, e *endpoint, updates <-chan bool, cancel context.CancelCauseFunc) {
	for isReceiving, lastReadAt := true, e.lastReadAt.Load(); ; lastReadAt = e.lastReadAt.Load() {
		select {
		case <-ctx.Done():
			return
		case isReceiving = <-updates:
		case <-time.After(watchSilenceTimeout):
			if isReceiving && e.lastReadAt.Load() == lastReadAt {
				cancel(fmt.Errorf("%s has sent nothing for %v", e.address, watchSilenceTimeout))
			}
		}
	}
}

func receiveBatch(stream pb.Forestamp_WatchClient) (_ *WatchBatch, byteCount int, _ error) {
	response, err := stream.Recv()
	if err != nil {
		return nil, 0, err
	}
	batch := &WatchBatch{make([]Transaction, len(response.Transactions)), response.Token, time.UnixMicro(response.ResolvedTimeUs)}
	for index, message := range response.Transactions {
		position, positionErr := ParsePosition(message.Position)
		id, err := ParseRequestID(message.RequestId)
		if err := errors.Join(positionErr, err); err != nil {
			return nil, 0, err
		}
		changes := make([]Row, len(message.Changes))
		for i, change := range message.Changes {
			if changes[i] = (Row{change.Key, change.GetValueBytes(), change.Version}); change.Version != 0 && changes[i].Value == nil {
				changes[i].Value = []byte(change.GetValue())
			}
		}
		batch.Transactions[index] = Transaction{position, id, changes, message.Token}
	}
	return batch, proto.Size(response), nil
}
