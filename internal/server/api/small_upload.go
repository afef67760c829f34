package api

import (
	"sync/atomic"
	"time"
)

// A message that fits its stream's window arrives whether or not it is read, and a client interleaves
// those of all its RPCs. They cannot wait for memory, so the excess is refused.

const (
	// uploadPieceBytes is the unit in which the progress of a connection is observed.
	uploadPieceBytes = 16 << 10
	// A connection is closed after its uploads have made no progress in this many checks, which span the transfer timeout.
	maxIdleCheckCount = 10
)

// smallUploads tracks the messages of up to streamWindowBytes that one connection has begun to send.
type smallUploads struct {
	pool *memoryPool
	// bodyCount counts the bodies that are being read, and headerCount the unary RPCs that have no message yet.
	bodyCount, headerCount atomic.Int32
	idleCheckCount         atomic.Int32
}

// readMessageHeader sets r.header. Only a stream may be idle before a message.
func (r *rpc) readMessageHeader() error {
	uploads := &r.connection.uploads
	if r.stream == nil {
		uploads.headerCount.Add(1)
		defer uploads.headerCount.Add(-1)
	}
	defer uploads.idleCheckCount.Store(0)
	return r.reader.ReadMessageHeader(r.header[:])
}

// readSmallBody returns errNoMemory before it has read anything. One body per connection needs no
// memory, so that no other client can cause the refusal of a lone stream or call.
func (r *rpc) readSmallBody(byteCount int) ([]byte, error) {
	uploads := &r.connection.uploads
	defer uploads.bodyCount.Add(-1)
	if uploads.bodyCount.Add(1) > 1 && byteCount > rpcBytes {
		reserved, ok := uploads.pool.tryReserve(byteCount)
		if !ok {
			return nil, errNoMemory
		}
		defer reserved.releaseMemory()
	}
	body := make([]byte, byteCount)
	for offset := 0; offset < byteCount; uploads.idleCheckCount.Store(0) {
		buffers, err := r.readBuffers(min(byteCount-offset, uploadPieceBytes))
		if err != nil {
			return nil, err
		}
		offset += buffers.CopyTo(body[offset:])
		buffers.Free()
	}
	return body, nil
}

// closeStalledUploaders runs until Close. It counts its own checks, so that a pause of this process counts against no client.
func (s *Service) closeStalledUploaders() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(baseTransferTimeout / maxIdleCheckCount):
		}
		for sender := range s.replySenders.Range {
			if c, ok := sender.(*connection); ok && c.uploads.checkStall() {
				s.closeConnection(c.remote)
			}
		}
	}
}

func (u *smallUploads) checkStall() bool {
	if u.bodyCount.Load()+u.headerCount.Load() == 0 {
		u.idleCheckCount.Store(0)
		return false
	}
	return u.idleCheckCount.Add(1) > maxIdleCheckCount
}
