package feed

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// stallTimeout ends a Watch that cannot advance, so that its client tries a node that may reach the group.
	// unreadyStallTimeout replaces it while this node is not ready, as in a region that is cut off.
	stallTimeout, unreadyStallTimeout = 10 * time.Second, 4 * time.Second
	// The groups share watchPageBytes. A Watch holds two pages of each: one in its merger and the next.
	watchPageBytes             = 4 << 20
	minPageBytes, maxPageBytes = 64 << 10, feed.MaxPageBytes
	// A page that is read ahead has no slot above maxSlotBytes.
	maxSlotBytes = 1 << 20
	// A response exceeds maxResponseBytes only with a single transaction.
	maxResponseBytes = 1 << 20
	// These bound the encoding of a transaction and of a change, without keys and values.
	transactionOverheadBytes, changeOverheadBytes = 200, 32
	// maxStartTime keeps a position within its range.
	maxStartTime = 200 * 365 * 24 * time.Hour
)

// watch is one Watch RPC. It runs on the RPC's goroutine, with one more for each group. While send
// blocks they all wait, so a consumer that stalls costs only the memory of the pages.
type watch struct {
	*Service
	clusterID string
	send      func(*pb.WatchResponse) error
	// deliver sends transactions, which may be none, and the merger's position.
	deliver func(transactions []feed.Transaction) error
	buffer  []byte // Of sendEncoded.
	merger  *feed.Merger
	readers sync.WaitGroup
	pages   map[int]*pageSource // By group.
	// transferCount is the GroupReader.transferCount of all its readers.
	transferCount atomic.Int64
}

// pageSource is the goroutine that reads one group.
type pageSource struct {
	results chan pageResult
	stop    context.CancelFunc
}

type pageResult struct {
	page *feed.Page
	err  error
}

func newError(code pb.Error_Code, format string, arguments ...any) *pb.Error {
	return &pb.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Watch passes the responses to send until it fails. It returns the cause, which is UNAVAILABLE if ctx has ended.
func (s *Service) Watch(ctx context.Context, request *pb.WatchRequest, send func(*pb.WatchResponse) error) *pb.Error {
	w := &watch{Service: s, clusterID: s.backend.GetClusterID(), send: send}
	w.deliver = w.sendTransactions
	if w.clusterID == "" {
		return newError(pb.Error_UNAVAILABLE, "the node has not joined a cluster")
	}
	after, selection, err := w.parseRequest(request)
	if err != nil {
		return newError(pb.Error_INVALID, "%v", err)
	}
	start := &after
	if request.Start == nil {
		start = nil
	}
	if err = w.followFeed(ctx, s.watchSemaphore, start, selection); errors.Is(err, errWatchLimit) {
		return newError(pb.Error_OVERLOADED, "%v", err)
	} else if compacted, ok := errors.AsType[*CompactedError](err); ok {
		failure := newError(pb.Error_TOKEN_EXPIRED, "%v; start again from an export", err)
		failure.OldestToken = w.findOldestToken(ctx, compacted)
		return failure
	} else if ctx.Err() != nil { // A client that has canceled gets no error.
		err = errStopping
	}
	return newError(pb.Error_UNAVAILABLE, "%v", err)
}

var (
	errWatchLimit = errors.New("which is its limit")
	errStopping   = errors.New("the node is shutting down")
)

// followFeed delivers the transactions that follow after, or the current position if that is nil. It returns only with an error.
func (w *watch) followFeed(ctx context.Context, semaphore chan struct{}, after *txn.Position, selection feed.Selection) (err error) {
	select {
	case semaphore <- struct{}{}:
		defer func() { <-semaphore }()
	default:
		return fmt.Errorf("the node runs %d watches, %w", cap(semaphore), errWatchLimit)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer w.readers.Wait()
	defer cancel()
	if after == nil {
		after = new(txn.Position)
		if *after, err = w.findCurrentPosition(ctx); err != nil {
			return err
		}
	}
	w.merger, w.pages = feed.NewMerger(*after, selection), map[int]*pageSource{}
	return w.streamChanges(ctx)
}

func (w *watch) parseRequest(request *pb.WatchRequest) (after txn.Position, selection feed.Selection, err error) {
	selection = feed.Selection{SplitIndex: uint64(request.SplitIndex), SplitCount: uint64(request.SplitCount), ShardCount: uint64(w.host.Layout.ShardCount)}
	switch timeUs := request.GetAfterTimeUs(); {
	case len(request.ProtoReflect().GetUnknown()) > 0:
		err = errors.New("the request has a field that this release does not support")
	case selection.SplitCount > selection.ShardCount:
		err = fmt.Errorf("split_count is %d, expected at most the shard count %d", selection.SplitCount, selection.ShardCount)
	case selection.SplitIndex >= max(selection.SplitCount, 1):
		err = fmt.Errorf("split_index is %d, expected less than split_count, which is %d", selection.SplitIndex, selection.SplitCount)
	case timeUs < 0 || timeUs > maxStartTime.Microseconds():
		err = fmt.Errorf("after_time_us is %d, expected 0 to %d", timeUs, maxStartTime.Microseconds())
	default:
		after = feed.GetSlotEnd(state.GetEndedSlot(time.Duration(timeUs) * time.Microsecond))
		selection.Patterns, err = feed.ParsePatterns(request.KeyPatterns)
	}
	if start, hasToken := request.Start.(*pb.WatchRequest_AfterToken); hasToken && err == nil {
		after, err = feed.ParseToken(w.clusterID, start.AfterToken)
	}
	return after, selection, err
}

func (s *Service) getFinalPage(group int, after state.Slot) *feed.Page {
	return feed.GetFinalPage(s.backend.GetClusterStore().GetCachedState(), group, after)
}

// awaitPage returns the channel of the page that the merger awaits.
func (w *watch) awaitPage(ctx context.Context, group int, after state.Slot) chan pageResult {
	current := w.pages[group]
	if page := w.getFinalPage(group, after); page != nil {
		if current != nil {
			current.stop()
		}
		results := make(chan pageResult, 1)
		results <- pageResult{page: page}
		return results
	}
	if current == nil {
		ctx, stop := context.WithCancel(ctx)
		w.pages[group] = &pageSource{w.startReader(ctx, group, after), stop}
	}
	return w.pages[group].results
}

// describeStall returns the error of a feed that has waited timeout for group.
func (w *watch) describeStall(group int, timeout time.Duration) error {
	if layout := w.host.GetLayout(); group < layout.GroupCount && layout.IsGroupRemoved(group) {
		return fmt.Errorf("the feed needs changes of the removed group %d, whose nodes do not answer; start one of them again, or start from a later position", group)
	}
	return fmt.Errorf(`the feed has waited %v for group %d; see "forestamp status"`, timeout, group)
}

// startReader sends the consecutive pages of group above after to the returned channel.
func (w *watch) startReader(ctx context.Context, group int, after state.Slot) chan pageResult {
	results := make(chan pageResult)
	request := feed.Request{After: after, MaxBytes: min(max(watchPageBytes/w.host.GetLayout().CountActiveGroups(), minPageBytes), maxPageBytes)}
	w.readers.Go(func() {
		reader := w.NewGroupReader(group)
		defer reader.Close()
		reader.transferCount = &w.transferCount
		relayPages(ctx, reader.ReadChanges, request, results)
	})
	return results
}

// relayPages reads one page ahead of results, which must be unbuffered, until a read fails or ctx ends. It reads a slot
// above maxSlotBytes only once the merger waits for it, so all large pages of a Watch are of one slot.
func relayPages(ctx context.Context, readChanges func(context.Context, feed.Request) (*feed.Page, error), request feed.Request, results chan<- pageResult) {
	sendResult := func(result pageResult) bool {
		select {
		case results <- result:
			return result.err == nil
		case <-ctx.Done():
			return false
		}
	}
	for request.MaxSlotBytes, request.IsStreaming = maxSlotBytes, true; ; {
		page, err := readChanges(ctx, request)
		if err == nil && page.IsNextSlotLarge {
			// The merger takes the empty page when every group has reached its slot.
			if !sendResult(pageResult{page: page}) || !sendResult(pageResult{page: &feed.Page{After: page.Through, Through: page.Through}}) {
				return
			}
			page, err = readChanges(ctx, feed.Request{After: page.Through}) // Without MaxBytes, a page has one slot.
		}
		if !sendResult(pageResult{page, err}) {
			return
		}
		request.After = page.Through
	}
}

// streamChanges returns only with an error.
func (w *watch) streamChanges(ctx context.Context) error {
	heartbeats := time.NewTicker(heartbeatInterval)
	defer heartbeats.Stop()
	// The stall is counted in heartbeats, so that neither the consumer nor a pause of this process causes one.
	for stalledCount, err := 0, w.deliver(nil); ; {
		if err != nil {
			return err
		}
		group, after := w.merger.GetAwaitedPage()
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-heartbeats.C:
			if stalledCount++; w.transferCount.Swap(0) > 0 {
				stalledCount = 0
			}
			// A start in the future is no stall, but only a node that is ready knows the cluster time.
			timeout, isDue := stallTimeout, w.backend.GetClusterTime()-after.GetEndTime() > stallTimeout
			if !w.backend.IsReady() {
				timeout, isDue = unreadyStallTimeout, true
			}
			if stalledCount > int(timeout/heartbeatInterval) && isDue {
				return w.describeStall(group, timeout)
			}
			err = w.deliver(nil)
		case result := <-w.awaitPage(ctx, group, after):
			if result.err != nil {
				return result.err
			}
			if result.page.Through > after {
				stalledCount = 0
			}
			var transactions []feed.Transaction
			if transactions, err = w.merger.AddPage(result.page); len(transactions) > 0 {
				err = w.deliver(transactions)
				heartbeats.Reset(heartbeatInterval)
			}
		}
	}
}

// sendTransactions sends at least one response. The last has the merger's position.
func (w *watch) sendTransactions(transactions []feed.Transaction) error {
	var messages []*pb.Transaction
	sendResponse := func(position txn.Position) error {
		return w.send(&pb.WatchResponse{
			Transactions: messages, Token: feed.FormatToken(w.clusterID, position), ResolvedTimeUs: feed.GetCompleteSlot(position).GetEndTime().Microseconds(),
		})
	}
	totalBytes := 0
	for index := range transactions {
		message, byteCount := w.newTransactionMessage(&transactions[index])
		if totalBytes += byteCount; totalBytes > maxResponseBytes && index > 0 {
			if err := sendResponse(transactions[index-1].Position); err != nil {
				return err
			}
			messages, totalBytes = nil, byteCount
		}
		messages = append(messages, message)
	}
	return sendResponse(w.merger.GetPosition())
}

func (w *watch) newTransactionMessage(transaction *feed.Transaction) (_ *pb.Transaction, byteCount int) {
	message, changes := &pb.Transaction{
		Position: transaction.Position.String(), CommitTimeUs: transaction.Position.GetCommitTime().Microseconds(), RequestId: transaction.RequestID.String(),
		Token: feed.FormatToken(w.clusterID, transaction.Position), Changes: make([]*pb.Change, len(transaction.Changes)),
	}, make([]pb.Change, len(transaction.Changes))
	for index, row := range transaction.Changes {
		change := &changes[index]
		switch change.Key, change.Version = row.Key, row.Version; {
		case row.Version == 0:
		case utf8.Valid(row.Value):
			change.Data = &pb.Change_Value{Value: string(row.Value)}
		default:
			change.Data = &pb.Change_ValueBytes{ValueBytes: row.Value}
		}
		message.Changes[index] = change
		byteCount += changeOverheadBytes + len(row.Key) + len(row.Value)
	}
	return message, transactionOverheadBytes + byteCount
}
