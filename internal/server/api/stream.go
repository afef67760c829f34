package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const (
	// A batch ends at maxBatchCallCount calls or maxBatchElementCount conditions and operations.
	maxBatchCallCount    = 256
	maxBatchElementCount = 4096
	// A stream is not read while maxUnsentReplyCount replies wait for its client,
	// so that one client that does not read takes little of the node's memory.
	maxUnsentReplyCount = 1024
	// For writePriorityTime after a write, a stream refuses the reads that lack memory. Their wait would hold back its next writes.
	writePriorityTime = 5 * time.Second
)

// stream is the server end of a CommitStream. One goroutine receives and submits
// calls, the Backend adds stamps and replies, and the RPC's goroutine sends them.
// Nothing is periodic, so a stream costs CPU only for its calls.
type stream struct {
	*rpc
	senderSignal, receiverSignal chan struct{}
	replyTimer                   *time.Timer
	sentNode                     *apicodec.Node // Only the sender uses it, and nodeCheckedAt.
	nodeCheckedAt                time.Duration

	// The receiver's next batch.
	source        message
	writes, reads []encodedCall
	elementCount  int
	submitted     []txn.Call
	lastWriteAt   time.Time

	mutex   sync.Mutex
	pending output
	// callCount counts the calls that have started and that the sender has not taken.
	callCount         int
	isSenderSignaled  bool
	isReplyTimerSet   bool
	repliesTakenAt    time.Time
	receiveErr        error // Why the receiver has ended.
	hasSenderReturned bool
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// CommitStream implements the RPC.
func (s *Service) CommitStream(serverStream pb.Forestamp_CommitStreamServer) error {
	if !s.admitHandler() {
		return status.Error(codes.Unavailable, errNoMemory.Message)
	}
	defer s.releaseHandler()
	rpc, err := s.newRPC(serverStream)
	if err != nil {
		return err
	}
	node := apicodec.Node(s.backend.GetIdentity())
	if err := rpc.sendMessage(s.newStreamMessage(apicodec.Header{Node: &node})); err != nil {
		return err
	}
	rpc.stream = &stream{
		rpc: rpc, senderSignal: make(chan struct{}, 1), receiverSignal: make(chan struct{}, 1), replyTimer: time.NewTimer(0),
		sentNode: &node,
	}
	wakeSender := func() { sendSignal(rpc.stream.senderSignal) }
	defer context.AfterFunc(rpc.ctx, wakeSender)()
	defer context.AfterFunc(s.ctx, wakeSender)()
	go rpc.stream.runReceiver()
	return rpc.stream.runSender()
}

func (s *stream) runReceiver() {
	var err error
	for err == nil {
		err = s.receiveCalls()
	}
	if errors.Is(err, apicodec.ErrMalformed) {
		err = status.Error(codes.InvalidArgument, err.Error())
	} else if err == errNoMemory {
		err = status.Error(codes.Unavailable, errNoMemory.Message)
	}
	s.mutex.Lock()
	s.receiveErr = err
	s.mutex.Unlock()
	sendSignal(s.senderSignal)
}

// receiveCalls starts the calls of one message.
func (s *stream) receiveCalls() (err error) {
	if s.source, err = s.receiveMessage(); err != nil {
		return err
	}
	defer func() {
		s.source.memory.dropReference()
		s.source = message{}
	}()
	ping, err := apicodec.VisitCalls(s.source.data, s.addCall)
	if err != nil {
		return err
	}
	if ping {
		s.mutex.Lock()
		s.pending.isPongDue = true
		s.signalSender()
		s.mutex.Unlock()
	}
	if err := s.startBatch(); err != nil {
		return err
	}
	return apicodec.VisitLatencies(s.source.data, s.recordLatency)
}

func (s *stream) addCall(call apicodec.Call) error {
	encoded := newEncodedCall(call)
	if encoded.mayWrite {
		s.writes = append(s.writes, encoded)
	} else {
		s.reads = append(s.reads, encoded)
	}
	if s.elementCount += encoded.conditionCount + encoded.operationCount; len(s.writes)+len(s.reads) < maxBatchCallCount && s.elementCount < maxBatchElementCount {
		return nil
	}
	return s.startBatch()
}

// startBatch starts the calls in s.writes and s.reads once the client has read enough replies.
func (s *stream) startBatch() error {
	callCount := len(s.writes) + len(s.reads)
	if callCount == 0 {
		return nil
	}
	startedAt := time.Now()
	s.mutex.Lock()
	for len(s.pending.replies) >= maxUnsentReplyCount {
		s.mutex.Unlock()
		<-s.receiverSignal
		s.mutex.Lock()
	}
	s.callCount += callCount
	hasSenderReturned := s.hasSenderReturned
	s.mutex.Unlock()
	if hasSenderReturned {
		return context.Canceled
	}
	if cap(s.submitted) < callCount {
		s.submitted = make([]txn.Call, 0, cap(s.writes)+cap(s.reads))
	}
	source := s.source
	if len(s.writes) > 0 {
		s.lastWriteAt = startedAt
	}
	// A batch keeps its memory until its last call ends, so writes and reads have their own. The writes start first.
	for _, encoded := range [...][]encodedCall{s.writes, s.reads} {
		if len(encoded) > 0 {
			source.waitTime = s.source.waitTime + time.Since(startedAt)
			s.startCalls(source, encoded, s.submitted)
			clear(encoded)
		}
	}
	s.source.waitTime += time.Since(startedAt) // The later batches of the message have waited too.
	s.writes, s.reads, s.elementCount = s.writes[:0], s.reads[:0], 0
	return nil
}

// hasRecentWrite reports whether s, which may be nil, is likely to carry further writes.
func (s *stream) hasRecentWrite() bool {
	return s != nil && time.Since(s.lastWriteAt) < writePriorityTime
}
