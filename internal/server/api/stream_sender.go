package api

import (
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/api/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

// runSender sends replies and heartbeats until the stream fails, or until no
// call is outstanding after the client or the Service has closed it.
func (s *stream) runSender() error {
	heartbeat := time.NewTimer(time.Hour)
	defer heartbeat.Stop()
	var (
		replies    []txn.Reply
		closed     = s.service.closed
		heartbeatC <-chan time.Time // Nil while no call is outstanding.
	)
	for {
		isHeartbeatDue := false
		select {
		case <-s.senderSignal:
		case <-heartbeatC:
			isHeartbeatDue = true
		case <-closed:
			closed = nil
		case <-s.rpc.Context().Done():
			return s.rpc.Context().Err()
		}
		s.mutex.Lock()
		replies, s.replies = s.replies, replies[:0]
		header := apicodec.Header{Pong: s.isPongDue}
		for _, stamp := range s.stamps {
			header.Acknowledgements = append(header.Acknowledgements,
				apicodec.Acknowledgement{FirstTag: stamp.firstTag, CallCount: stamp.count, ResultDueIn: time.Until(stamp.dueAt)})
		}
		s.stamps = s.stamps[:0]
		s.isPongDue, s.isSenderSignaled = false, false
		if len(replies) > 0 {
			s.repliesTakenAt = time.Now()
		}
		s.mutex.Unlock()

		if len(replies) > 0 || header.Pong || len(header.Acknowledgements) > 0 || isHeartbeatDue {
			if err := s.sendReplies(replies, header); err != nil {
				return err
			}
			heartbeatC = nil
		}
		isIdle, receiveErr := s.releaseCalls(replies)
		switch {
		case !isIdle && heartbeatC == nil:
			heartbeat.Reset(apicodec.HeartbeatInterval)
			heartbeatC = heartbeat.C
		case !isIdle:
		case errors.Is(receiveErr, io.EOF):
			return nil
		case receiveErr != nil:
			return receiveErr
		case closed == nil:
			return status.Error(codes.Unavailable, errClosed.Message)
		}
	}
}

// sendReplies sends at least one message.
func (s *stream) sendReplies(replies []txn.Reply, header apicodec.Header) error {
	defer s.output.Reset()
	header.ClusterTime, header.IsLagging = s.service.backend.GetClusterTime(), s.service.backend.IsLagging()
	for index := 0; ; header.Pong, header.Acknowledgements = false, nil {
		s.output.Data = apicodec.AppendHeader(s.output.Data[:0], header)
		for firstIndex := index; index < len(replies); index++ {
			// A large reply has its own message, so that no message exceeds the bound on a response.
			if index > firstIndex && len(s.output.Data)+getResultBytes(replies[index].Result) > apicodec.BatchBytes {
				break
			}
			call := replies[index].Token.(*streamCall)
			s.output.Data = apicodec.AppendReply(s.output.Data, call.tag, call.request.ID, &replies[index])
		}
		if err := s.rpc.SendMsg(&s.output); err != nil || index == len(replies) {
			return err
		}
	}
}

// releaseCalls ends the calls whose replies were sent.
func (s *stream) releaseCalls(replies []txn.Reply) (isIdle bool, receiveErr error) {
	requestBytes, resultBytes, overloadErr := 0, 0, (*txn.Error)(nil)
	for i := range replies {
		call := replies[i].Token.(*streamCall)
		requestBytes += call.requestBytes
		resultBytes += call.resultBytes
		if err := replies[i].Err; err != nil && err.Code == txn.CodeOverloaded && !call.isShed {
			overloadErr = err
		}
	}
	if overloadErr != nil {
		s.latestOverload.Store(&overload{overloadErr, time.Now()})
	}
	clear(replies)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCount -= len(replies)
	s.requestBytes -= requestBytes
	s.resultBytes -= resultBytes
	sendSignal(s.receiverSignal)
	return s.callCount == 0, s.receiveErr
}
