package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/api/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

// maxCopiedBytes is the size up to which a message is copied into gRPC's queue,
// which holds 64 KiB per RPC. The sender of a larger one keeps its memory reserved
// until the connection has taken it.
const maxCopiedBytes = 16 << 10

// outputBuffers holds *apicodec.Message, so that an idle stream has no buffer.
var outputBuffers = sync.Pool{New: func() any { return new(apicodec.Message) }}

// messageReader is the part of gRPC's transport stream that RecvMsg uses. RecvMsg
// buffers a whole message before it tells the size, too late to reserve memory.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

// rpc receives and sends the messages of one RPC within the memory budget.
type rpc struct {
	caller
	serverStream grpc.ServerStream
	reader       messageReader
	header       [5]byte
	sendTimer    *time.Timer
}

func (s *Service) newRPC(serverStream grpc.ServerStream) (*rpc, error) {
	ctx := serverStream.Context()
	canWrite, err := authorizeCaller(ctx)
	if err != nil {
		return nil, err
	}
	reader, ok := grpc.ServerTransportStreamFromContext(ctx).(messageReader)
	if !ok {
		return nil, status.Error(codes.Internal, "gRPC's transport stream does not implement messageReader")
	}
	restoreID := cmp.Or(metadata.ValueFromIncomingContext(ctx, txn.RestoreIDHeader)...)
	return &rpc{caller: caller{service: s, ctx: ctx, canWrite: canWrite, restoreID: restoreID}, serverStream: serverStream, reader: reader}, nil
}

func (r *rpc) closeConnection() {
	if remote, ok := peer.FromContext(r.ctx); ok && r.ctx.Err() == nil {
		r.service.closeConnection(remote.Addr)
	}
}

// receiveMessage returns the next message, to whose memory the caller then has a
// reference. Its errors are io.EOF, errNoMemory and those that end an RPC.
func (r *rpc) receiveMessage() (received message, err error) {
	if err := r.reader.ReadMessageHeader(r.header[:]); err != nil {
		return message{}, err
	}
	byteCount := int64(binary.BigEndian.Uint32(r.header[1:]))
	switch {
	case r.header[0] != 0:
		return message{}, status.Error(codes.Unimplemented, "compressed messages are not supported")
	case byteCount > maxMessageBytes:
		return message{}, status.Errorf(codes.ResourceExhausted, "message has %d bytes, the limit is %d", byteCount, maxMessageBytes)
	case byteCount > streamWindowBytes: // Flow control holds back the rest until Read.
		budget := &r.service.memory
		reserved, ok := budget.reserveInput(r.ctx, budget.largeMessages, int(byteCount), streamWindowBytes)
		if !ok {
			return message{}, errNoMemory
		}
		received.memory = newSharedReservation(reserved)
		defer time.AfterFunc(r.service.getTransferTimeout(int(byteCount)), r.closeConnection).Stop()
	}
	buffers, err := r.reader.Read(int(byteCount))
	if err != nil {
		received.memory.dropReference()
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return message{}, err
	}
	defer buffers.Free()
	received.data = buffers.Materialize()
	return received, nil
}

// sendMessage sends output, which comes from outputBuffers and returns there. It
// closes the connection of a client that does not take it in time.
func (r *rpc) sendMessage(output *apicodec.Message) error {
	if timeout := r.service.getTransferTimeout(len(output.Data)); r.sendTimer == nil {
		r.sendTimer = time.AfterFunc(timeout, r.closeConnection)
	} else {
		r.sendTimer.Reset(timeout)
	}
	defer r.sendTimer.Stop()
	var err error
	if len(output.Data) <= maxCopiedBytes {
		err = r.serverStream.SendMsg(output)
	} else {
		written := make(writeNotifier)
		err = cmp.Or(r.serverStream.SendMsg(mem.NewBuffer(&output.Data, written)), written.waitUntilWritten(r.ctx))
	}
	if err == nil {
		output.Reset()
		outputBuffers.Put(output)
	}
	return err
}

// writeNotifier is the mem.BufferPool of one buffer, which gRPC returns to it
// when it has written or discarded the data.
type writeNotifier chan struct{}

func (n writeNotifier) Get(length int) *[]byte { return new(make([]byte, length)) }
func (n writeNotifier) Put(*[]byte)            { close(n) }

func (n writeNotifier) waitUntilWritten(ctx context.Context) error {
	select {
	case <-n:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
