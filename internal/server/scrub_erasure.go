package server

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/forestamp/forestamp/internal/protocol/ordering"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// A quarantined node takes erasureStepCount steps per erasure bound, but at least one per maxErasureStepInterval.
	erasureStepCount       = 60
	maxErasureStepInterval = time.Minute
)

// runQuarantineEraser keeps the erasure of deleted values going until the server stops. No replica may be running.
func (s *Server) runQuarantineEraser() (err error) {
	interval := min(time.Duration(s.cluster.Load().ErasureBoundSeconds)*time.Second/erasureStepCount, maxErasureStepInterval)
	for store := s.storage.Store; err == nil && sleepContext(s.ctx, interval); {
		for _, peer := range s.listGroupPeers() {
			ctx, cancel := context.WithTimeout(s.ctx, interval)
			// Any one peer suffices. Run reports a failure of the storage.
			_ = s.useStream(ctx, peer, snapshotStream, func(stream net.Conn) error { return store.SkipSlots(stream) })
			cancel()
		}
		if err = store.RemoveOvertakenSnapshot(); err == nil {
			err = s.truncateIdleLog()
		}
	}
	return err
}

// truncateIdleLog deletes the chunks up to the durable slot and replaces an expired segment, which the log does only in an append. No replica may be running.
func (s *Server) truncateIdleLog() error {
	promise, err := s.readLoggedPromise()
	if promise == nil {
		return err
	}
	s.storage.Log.Truncate(s.storage.Store.GetDurableSlot())
	return s.storage.Log.Append(&state.LogWrite{Data: promise})
}

// readLoggedPromise returns nil if the log has no chunk.
func (s *Server) readLoggedPromise() ([]byte, error) {
	chunks, err := s.storage.Log.ReadChunks()
	if err != nil || len(chunks) == 0 {
		return nil, err
	}
	promise, err := ordering.ExtractPromise(chunks[len(chunks)-1], s.layout, s.layout.GetGroup(s.self))
	if err != nil {
		return nil, fmt.Errorf("decode the last chunk of the vote log: %w", err)
	}
	return promise, nil
}
