package api

import (
	"errors"
	"io"
	"reflect"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

// minReplyInterval paces the replies of a busy stream, because each message costs
// several thread wake-ups at both ends. It is just under a slot, so that the
// replies of consecutive slots never wait. See journal/interfaces.md.
const minReplyInterval = 1800 * time.Microsecond

// maxPacedResultBytes is the size above which a result is worth a message of its own.
const maxPacedResultBytes = 16 << 10

// keepaliveInterval is well below the 3 s of silence after which the Go and Python clients close a connection.
const keepaliveInterval = 500 * time.Millisecond

// output is what a stream has to send.
type output struct {
	replies []*call
	// The ResultDueIn of these counts from Service.startedAt.
	acknowledgements []apicodec.Acknowledgement
	isPongDue        bool
	isKeepaliveDue   bool
}

// signalSender wakes the sender. The caller holds the mutex.
func (s *stream) signalSender() {
	if !s.isSenderSignaled {
		s.isSenderSignaled = true
		sendSignal(s.senderSignal)
	}
}

// startKeepalives makes s, which may be nil, send a message every keepaliveInterval until the returned function is
// called. A receiver that waits for memory reads no ping, so its client would otherwise take the node for failed.
func (s *stream) startKeepalives() (stopKeepalives func()) {
	if s == nil {
		return func() {}
	}
	stopped := make(chan struct{})
	go func() {
		for ticks := time.Tick(keepaliveInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			s.mutex.Lock()
			s.pending.isKeepaliveDue = true
			s.signalSender()
			s.mutex.Unlock()
		}
	}()
	return func() { close(stopped) }
}

// addStamps acknowledges the leading stamps that belong to s, and returns the rest.
func (s *stream) addStamps(stamps []txn.Stamp, now time.Time) []txn.Stamp {
	elapsed := now.Sub(s.service.startedAt)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	list := s.pending.acknowledgements
	for ; len(stamps) > 0 && stamps[0].Token.(*call).batch.caller.stream == s; stamps = stamps[1:] {
		tag, dueIn, last := stamps[0].Token.(*call).tag, elapsed+stamps[0].ResultDueIn, len(list)-1
		isCopied := stamps[0].IsResultCopied
		if last >= 0 && list[last].ResultDueIn == dueIn && list[last].IsResultCopied == isCopied && list[last].FirstTag+list[last].CallCount == tag && tag > 0 {
			list[last].CallCount++
		} else {
			list = append(list, apicodec.Acknowledgement{FirstTag: tag, CallCount: 1, ResultDueIn: dueIn, IsResultCopied: isCopied})
		}
	}
	s.pending.acknowledgements = list
	s.signalSender()
	return stamps
}

func (s *stream) addReply(finished *call) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasSenderReturned {
		finished.releaseCall()
		return
	}
	s.pending.replies = append(s.pending.replies, finished)
	switch {
	case s.isSenderSignaled:
	case len(s.pending.replies) >= min(s.callCount, maxBatchCallCount) || finished.resultBytes > maxPacedResultBytes:
		s.signalSender()
	case !s.isReplyTimerSet:
		if delay := minReplyInterval - time.Since(s.repliesTakenAt); delay > 0 {
			s.isReplyTimerSet = true
			s.replyTimer.Reset(delay)
		} else {
			s.signalSender()
		}
	}
}

// runSender sends the output until the stream fails, or until no call is
// outstanding after the client or the Service has closed it.
func (s *stream) runSender() error {
	defer s.discardReplies()
	for taken := (output{}); ; taken = (output{replies: taken.replies[:0], acknowledgements: taken.acknowledgements[:0]}) {
		select {
		case <-s.senderSignal:
		case <-s.replyTimer.C:
		}
		s.takeOutput(&taken)
		if err := s.sendOutput(&taken); err != nil {
			return err
		}
		isClosed := s.service.ctx.Err() != nil // Read first, so that isIdle counts every call that started before Close.
		s.mutex.Lock()
		isIdle, receiveErr := s.callCount == 0, s.receiveErr
		s.mutex.Unlock()
		switch {
		case s.ctx.Err() != nil:
			return s.ctx.Err()
		case !isIdle:
		case errors.Is(receiveErr, io.EOF):
			return nil
		case receiveErr != nil:
			return receiveErr
		case isClosed:
			return status.Error(codes.Unavailable, errClosed.Message)
		}
	}
}

// takeOutput exchanges the pending output with an empty one.
func (s *stream) takeOutput(taken *output) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*taken, s.pending = s.pending, *taken
	if s.isReplyTimerSet {
		s.replyTimer.Stop()
	}
	s.isSenderSignaled, s.isReplyTimerSet = false, false
	if s.callCount -= len(taken.replies); len(taken.replies) > 0 {
		s.repliesTakenAt = time.Now()
	}
	if len(taken.replies) >= maxUnsentReplyCount {
		sendSignal(s.receiverSignal)
	}
}

// sendOutput takes over the calls of taken, also after an error.
func (s *stream) sendOutput(taken *output) (err error) {
	// The acknowledgements of one message take at most half of it.
	const maxAcknowledgementCount = apicodec.BatchBytes / 64
	elapsed := time.Since(s.service.startedAt)
	for i := range taken.acknowledgements {
		taken.acknowledgements[i].ResultDueIn -= elapsed
	}
	prefetchReplies(taken.replies)
	replies, acknowledgements, pong := taken.replies, taken.acknowledgements, taken.isPongDue
	for isDue := pong || taken.isKeepaliveDue; err == nil && (len(replies) > 0 || len(acknowledgements) > 0 || isDue); isDue, pong = false, false {
		count := min(len(acknowledgements), maxAcknowledgementCount)
		message := s.service.newStreamMessage(apicodec.Header{Pong: pong, Node: s.takeNodeUpdate(elapsed), Acknowledgements: acknowledgements[:count]})
		acknowledgements = acknowledgements[count:]
		replyCount := 0
		for ; replyCount < len(replies) && len(acknowledgements) == 0; replyCount++ {
			// A large reply has its own message, which is thus within the bound on a response.
			finished := replies[replyCount]
			byteCount := finished.estimateReplyBytes()
			if replyCount+count > 0 && len(message.Data)+byteCount > apicodec.BatchBytes {
				break
			}
			message.Data = apicodec.AppendReply(slices.Grow(message.Data, byteCount), finished.tag, finished.request.ID, &finished.reply)
			finished.reply = txn.Reply{}
		}
		message.calls, replies = append(message.calls, replies[:replyCount]...), replies[replyCount:]
		err = s.sendMessage(message)
	}
	releaseCalls(replies)
	clear(taken.replies)
	return err
}

// takeNodeUpdate returns the Node if it has changed since it was last sent, and otherwise nil.
func (s *stream) takeNodeUpdate(elapsed time.Duration) *apicodec.Node {
	const checkInterval = time.Second
	if s.sentNode.ClusterID != "" && elapsed-s.nodeCheckedAt < checkInterval {
		return nil
	}
	node := new(apicodec.Node(s.service.backend.GetIdentity()))
	if s.nodeCheckedAt = elapsed; reflect.DeepEqual(node, s.sentNode) {
		return nil
	}
	s.sentNode = node
	return node
}

// prefetchReplies prefetches what encoding reads. The keys are in requests that arrived a round trip ago.
func prefetchReplies(calls []*call) {
	for _, finished := range calls {
		cpucache.PrefetchObject(finished)
	}
	for _, finished := range calls {
		cpucache.PrefetchObject(finished.reply.Result)
	}
	for _, finished := range calls {
		if result := finished.reply.Result; result != nil {
			cpucache.PrefetchSlice(result.Versions)
			cpucache.PrefetchSlice(result.Operations)
		}
	}
	for _, finished := range calls {
		for i := 0; finished.reply.Result != nil && i < len(finished.reply.Result.Versions); i++ {
			cpucache.PrefetchString(finished.reply.Result.Versions[i].Key)
		}
	}
}

func (s *Service) newStreamMessage(header apicodec.Header) *outputMessage {
	health := s.backend.GetHealth()
	header.ClusterTime = s.backend.GetClusterTime()
	header.IsLagging, header.IsUnavailable, header.CommitLatency = health.IsLagging, health.IsUnavailable, health.CommitLatency
	message := newOutputMessage()
	message.Data = apicodec.AppendHeader(message.Data, header)
	return message
}

// discardReplies releases the pending replies, and makes addReply release later ones.
func (s *stream) discardReplies() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replyTimer.Stop()
	releaseCalls(s.pending.replies)
	s.pending, s.hasSenderReturned = output{}, true
	sendSignal(s.receiverSignal)
}

func releaseCalls(calls []*call) {
	for _, finished := range calls {
		finished.releaseCall()
	}
	clear(calls)
}
