package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	readSlotTimeout       = 30 * time.Second
	readSlotRetryInterval = 50 * time.Millisecond
)

// GetReadSlot implements admin.Backend.
func (s *Server) GetReadSlot(ctx context.Context) (state.Slot, error) {
	ctx, cancel := context.WithTimeout(ctx, readSlotTimeout)
	defer cancel()
	for {
		reply := s.readRandomKey()
		if reply.Err == nil {
			return state.GetEndedSlot(reply.Trace.SlotEndTime), nil
		}
		if !sleepContext(ctx, readSlotRetryInterval) || s.ctx.Err() != nil {
			return 0, fmt.Errorf("read in group %d: %w", s.layout.GetGroup(s.self), reply.Err)
		}
	}
}

// readRandomKey reads a key of this node's group.
func (s *Server) readRandomKey() txn.Reply {
	r := s.replica.Load()
	if r == nil {
		return txn.Reply{Err: errNotRunning}
	}
	var key string
	for key == "" || s.layout.GetKeyGroup(key) != s.layout.GetGroup(s.self) {
		key = strconv.FormatUint(rand.Uint64(), 16)
	}
	request := &txn.Request{
		ID:         txn.NewRequestID(time.Unix(0, int64(s.GetClusterTime())), rand.Uint64(), rand.Uint64()),
		Operations: []txn.Operation{{Kind: txn.Get, Key: key}},
	}
	replies := make(replyChannel, 1)
	s.callBarrier.addCalls(1)
	if err := r.submitCalls([]txn.Call{{Token: replies, Request: request}}); err != nil {
		s.callBarrier.removeCalls(1)
		return txn.Reply{Err: err}
	}
	return <-replies
}
