package api

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/api/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// Bounds on the memory of one stream.
const (
	// The stream is not read while its outstanding calls exceed either of these.
	maxStreamCallCount    = 1 << 15
	maxStreamRequestBytes = 64 << 20
	// A result that arrives while this much awaits sending becomes errReplyDropped.
	maxStreamResultBytes = 64 << 20
	// maxSubmitCount bounds the calls of one Backend.Submit.
	maxSubmitCount = 256
)

// minReplyInterval paces the messages of a busy stream, each of which costs
// several thread wake-ups at both ends. A reply that comes sooner after the
// previous ones leaves with a later reply or with the next heartbeat. It is just
// under a slot, so that the replies of consecutive slots never wait.
const minReplyInterval = 1800 * time.Microsecond

// sheddingDuration is how long after a CodeOverloaded from the Backend a stream
// repeats that refusal without decoding its calls. Hedges are exempt.
const sheddingDuration = 5 * time.Millisecond

var errReplyDropped = &txn.Error{
	Code:    txn.CodeUnknown,
	Message: "result dropped because the caller has not received the earlier results of its stream",
}

// stream is the server end of a CommitStream. One goroutine receives and submits
// calls, the Backend appends replies, and the RPC's goroutine sends them. A call
// is outstanding until gRPC has accepted its reply, so a client that does not
// read eventually stops the receiver, and HTTP/2 flow control stops that client.
type stream struct {
	service  *Service
	rpc      pb.Forestamp_CommitStreamServer
	canWrite bool

	senderSignal   chan struct{}
	receiverSignal chan struct{}

	input, output apicodec.Message // Of the receiver and of the sender.

	// The receiver's batch of decoded calls, of which refusals are not submitted.
	batch      []txn.Call
	refusals   []txn.Reply
	batchBytes int
	// overloadErr, if set, is the refusal of the current message's calls.
	overloadErr *txn.Error

	// latestOverload is written by the sender and read by the receiver.
	latestOverload atomic.Pointer[overload]

	mutex        sync.Mutex
	replies      []txn.Reply
	stamps       []stampRange
	callCount    int
	requestBytes int
	resultBytes  int
	isPongDue    bool
	// isSenderSignaled is set once the sender has been told of replies.
	isSenderSignaled bool
	repliesTakenAt   time.Time
	receiveErr       error // Why the receiver has ended.
}

// overload is a refusal of the Backend.
type overload struct {
	err  *txn.Error
	time time.Time
}

// streamCall is the Token of a call on a stream.
type streamCall struct {
	stream       *stream
	tag          uint64
	requestBytes int
	resultBytes  int
	isShed       bool
	request      txn.Request
}

func (c *streamCall) deliverReply(reply txn.Reply) {
	s, resultBytes := c.stream, getResultBytes(reply.Result)
	s.mutex.Lock()
	if reply.Result != nil && s.resultBytes >= maxStreamResultBytes {
		reply.Result, reply.Err = nil, errReplyDropped
	} else {
		c.resultBytes = resultBytes
		s.resultBytes += resultBytes
	}
	s.replies = append(s.replies, reply)
	isDue := !s.isSenderSignaled &&
		(len(s.replies) == s.callCount || s.resultBytes >= apicodec.BatchBytes || time.Since(s.repliesTakenAt) >= minReplyInterval)
	s.isSenderSignaled = s.isSenderSignaled || isDue
	s.mutex.Unlock()
	if isDue {
		sendSignal(s.senderSignal)
	}
}

// stampRange holds consecutive tags whose results are due at the same time.
type stampRange struct {
	firstTag, count uint64
	dueAt           time.Time
}

func (s *stream) addAcknowledgement(tag uint64, dueAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.stamps) - 1; last >= 0 && s.stamps[last].dueAt.Equal(dueAt) && s.stamps[last].firstTag+s.stamps[last].count == tag {
		s.stamps[last].count++
		return
	}
	s.stamps = append(s.stamps, stampRange{tag, 1, dueAt})
}

// getResultBytes estimates the memory of the data that a request has read.
func getResultBytes(result *txn.Result) int {
	const rowOverheadBytes = 48
	if result == nil {
		return 0
	}
	byteCount := 0
	for i := range result.Versions {
		byteCount += len(result.Versions[i].Key)
	}
	for i := range result.Operations {
		operation := &result.Operations[i]
		byteCount += len(operation.Value)
		for _, row := range operation.Rows {
			byteCount += len(row.Key) + len(row.Value) + rowOverheadBytes
		}
	}
	return byteCount
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// CommitStream implements the RPC.
func (s *Service) CommitStream(rpc pb.Forestamp_CommitStreamServer) error {
	canWrite, err := authorizeCaller(rpc.Context())
	if err != nil {
		return err
	}
	node := apicodec.Node(s.backend.GetIdentity())
	header := apicodec.Header{ClusterTime: s.backend.GetClusterTime(), Node: &node}
	if err := rpc.SendMsg(&apicodec.Message{Data: apicodec.AppendHeader(nil, header)}); err != nil {
		return err
	}
	stream := &stream{
		service: s, rpc: rpc, canWrite: canWrite,
		senderSignal: make(chan struct{}, 1), receiverSignal: make(chan struct{}, 1),
	}
	go stream.runReceiver()
	return stream.runSender()
}

func (s *stream) runReceiver() {
	var err error
	for err == nil {
		err = s.receiveBatch()
	}
	if errors.Is(err, apicodec.ErrMalformed) {
		err = status.Error(codes.InvalidArgument, err.Error())
	}
	s.mutex.Lock()
	s.receiveErr = err
	s.mutex.Unlock()
	sendSignal(s.senderSignal)
}

func (s *stream) receiveBatch() error {
	defer s.input.Reset()
	if err := s.rpc.RecvMsg(&s.input); err != nil {
		return err
	}
	s.overloadErr = nil
	if latest := s.latestOverload.Load(); latest != nil && time.Since(latest.time) < sheddingDuration {
		s.overloadErr = latest.err
	}
	ping, err := apicodec.VisitCalls(s.input.Data, s.addCall)
	if err != nil {
		return err
	}
	return s.submitBatch(ping)
}

func (s *stream) addCall(encoded apicodec.Call) error {
	token := &streamCall{stream: s, tag: encoded.Tag, requestBytes: len(encoded.Request)}
	call := txn.Call{Token: token, Request: &token.request, Hedge: encoded.Hedge}
	if s.overloadErr != nil && !call.Hedge {
		token.isShed = true
		s.refusals = append(s.refusals, txn.Reply{Token: token, Err: s.overloadErr})
	} else if err := s.service.prepareCall(encoded.Request, s.canWrite, &call); err != nil {
		token.request = txn.Request{}
		s.refusals = append(s.refusals, txn.Reply{Token: token, Err: err})
	} else {
		s.batch = append(s.batch, call)
		// Short operations occupy many times their encoded size.
		const elementBytes = 88
		token.requestBytes += elementBytes * (len(token.request.Conditions) + len(token.request.Operations))
	}
	s.batchBytes += token.requestBytes
	if len(s.batch)+len(s.refusals) < maxSubmitCount {
		return nil
	}
	return s.submitBatch(false)
}

// submitBatch makes the decoded calls outstanding and waits until the stream is
// within its bounds.
func (s *stream) submitBatch(ping bool) error {
	s.mutex.Lock()
	isSenderDue := s.callCount == 0 || ping // An idle sender has no heartbeat timer.
	s.callCount += len(s.batch) + len(s.refusals)
	s.requestBytes += s.batchBytes
	s.isPongDue = s.isPongDue || ping
	s.mutex.Unlock()

	if len(s.batch) > 0 {
		if err := s.service.submitCalls(s.batch); err != nil {
			for _, call := range s.batch {
				s.refusals = append(s.refusals, txn.Reply{Token: call.Token, Err: err})
			}
		}
	}
	s.mutex.Lock()
	s.replies = append(s.replies, s.refusals...)
	s.mutex.Unlock()
	if isSenderDue || len(s.refusals) > 0 {
		sendSignal(s.senderSignal)
	}
	clear(s.batch)
	clear(s.refusals)
	s.batch, s.refusals, s.batchBytes = s.batch[:0], s.refusals[:0], 0

	for s.isFull() {
		select {
		case <-s.receiverSignal:
		case <-s.rpc.Context().Done():
			return s.rpc.Context().Err()
		}
	}
	return nil
}

func (s *stream) isFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.callCount >= maxStreamCallCount || s.requestBytes >= maxStreamRequestBytes || s.resultBytes >= maxStreamResultBytes
}
