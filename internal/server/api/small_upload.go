package api

import (
	"sync/atomic"
	"time"
)

// A message that fits its stream's window arrives whether or not it is read, and a client interleaves
// those of all its RPCs. They cannot wait for memory, so the excess is split or refused.

const (
	// uploadPieceBytes is the unit in which the progress of a connection is observed.
	uploadPieceBytes = 16 << 10
	// A connection is closed after its uploads have made no progress in this many checks, which span the transfer timeout.
	maxIdleCheckCount = 10
)

// smallUploads tracks the messages of up to streamWindowBytes that one connection has begun to send.
type smallUploads struct {
	owner uploadOwner
	// bodyCount counts the bodies that are being read, and headerCount the unary RPCs that have no message yet.
	bodyCount, headerCount atomic.Int32
	// largeBodyCount counts the larger bodies that are being read. A client may send those first, and their own timeouts bound that.
	largeBodyCount atomic.Int32
	idleCheckCount atomic.Int32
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

// readSmallBody returns errNoMemory to a stream only before it has read anything.
func (r *rpc) readSmallBody(byteCount int) ([]byte, error) {
	uploads, memory := &r.connection.uploads, &r.service.memory
	uploads.bodyCount.Add(1)
	defer uploads.bodyCount.Add(-1)
	switch {
	case byteCount <= maxSmallCallBytes:
	case r.stream == nil:
		buffer := memory.smallUploads.allocateBuffer(&uploads.owner, byteCount)
		defer memory.smallUploads.releaseBuffer(&uploads.owner, buffer)
		return r.readPieces(byteCount, buffer.data.Load)
	default:
		reserved, ok := memory.streamUploads.tryReserve(byteCount)
		if !ok {
			return nil, errNoMemory
		}
		defer reserved.releaseMemory()
	}
	body := make([]byte, 0, byteCount)
	return r.readPieces(byteCount, func() *[]byte { return &body })
}

// readPieces appends byteCount bytes to the result of getBody, which is nil once the body has no memory.
func (r *rpc) readPieces(byteCount int, getBody func() *[]byte) ([]byte, error) {
	for ; byteCount > 0 && getBody() != nil; byteCount -= uploadPieceBytes {
		buffers, err := r.readBuffers(min(byteCount, uploadPieceBytes))
		if err != nil {
			return nil, err
		}
		r.connection.uploads.idleCheckCount.Store(0)
		if body := getBody(); body != nil {
			for _, buffer := range buffers {
				*body = append(*body, buffer.ReadOnlyData()...)
			}
		}
		buffers.Free()
	}
	if body := getBody(); body != nil {
		return *body, nil
	}
	return nil, errNoMemory
}

// Write records that data has arrived.
func (u *smallUploads) Write(data []byte) (int, error) {
	u.idleCheckCount.Store(0)
	return len(data), nil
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
	if u.bodyCount.Load()+u.headerCount.Load() == 0 || u.largeBodyCount.Load() > 0 {
		u.idleCheckCount.Store(0)
		return false
	}
	return u.idleCheckCount.Add(1) > maxIdleCheckCount
}
