package api

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

// messageReader is the part of gRPC's transport stream that RecvMsg uses. RecvMsg
// buffers a whole message before it tells the size, too late to reserve memory.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

// rpc receives and sends the messages of one RPC within the memory budget.
type rpc struct {
	caller
	connection   *connection
	serverStream grpc.ServerStream
	reader       messageReader
	header       [5]byte
	split        splitMessage
	// The connection's mutex guards these.
	queuedMessages []*outputMessage // Oldest first.
	sendTimer      *time.Timer
	sendStartedAt  time.Time // When the first of queuedMessages became the first.
	progressedAt   time.Time // sendStartedAt, or when a piece of that message was written.
}

func (s *Service) newRPC(serverStream grpc.ServerStream) (*rpc, error) {
	ctx := serverStream.Context()
	tlsState := getTLSState(ctx)
	role, err := authorizeCaller(tlsState)
	if err != nil {
		return nil, err
	}
	reader, ok := grpc.ServerTransportStreamFromContext(ctx).(messageReader)
	if !ok {
		return nil, status.Error(codes.Internal, "gRPC's transport stream does not implement messageReader")
	}
	// By default gRPC answers a compressed request with a compressed copy, which would have no reservation.
	if err := grpc.SetSendCompressor(ctx, encoding.Identity); err != nil {
		return nil, err
	}
	isBulk := cmp.Or(metadata.ValueFromIncomingContext(ctx, txn.PriorityHeader)...) == txn.BulkPriority
	restoreID := cmp.Or(metadata.ValueFromIncomingContext(ctx, txn.RestoreIDHeader)...)
	connection, pools := getConnection(ctx), &s.bulkMemory.callPools
	connection.sharesOnce.Do(func() { connection.registerWithService(s) })
	if !isBulk {
		pools = connection.shares
	}
	return &rpc{
		caller:     caller{service: s, ctx: ctx, role: role, counters: s.loads.GetCounters(tlsState), isBulk: isBulk, restoreID: restoreID, callPools: pools},
		connection: connection, serverStream: serverStream, reader: reader,
	}, nil
}

func (r *rpc) closeConnection() { r.service.closeConnection(r.connection.remote) }

// receiveMessage returns the next message, to whose memory the caller then has a
// reference. Its errors are io.EOF, errNoMemory and those that end an RPC.
func (r *rpc) receiveMessage() (received message, err error) {
	if r.split.remainingBytes > 0 {
		return r.receivePart()
	}
	if err := r.readMessageHeader(); err != nil {
		return message{}, err
	}
	isCompressed, byteCount := r.header[0] != 0, int64(binary.BigEndian.Uint32(r.header[1:]))
	if received.memory, err = r.reserveMessage(byteCount, 0, &received.waitTime); err == nil && received.memory == nil {
		if received.data, err = r.readSmallBody(int(byteCount)); err == errNoMemory && r.stream != nil && !isCompressed {
			r.split = r.newSplitMessage(int(byteCount))
			return r.receivePart()
		}
	}
	if err == errNoMemory {
		defer r.startTransferTimer(int(byteCount)).Stop()
		return r.refuseMessage(r.newBodyReader(int(byteCount)), isCompressed)
	} else if err != nil {
		return message{}, err
	}
	if received.memory != nil {
		err = r.readLargeBody(&received, int(byteCount))
	}
	if err == nil && isCompressed {
		if err = r.decompressMessage(&received); err == errNoMemory {
			return r.refuseMessage(bytes.NewReader(received.data), true)
		}
	}
	if err != nil {
		received.memory.dropReference()
		return message{}, err
	}
	return received, nil
}

// reserveMessage returns nil for a message that fits the stream's window. Of a
// larger one, flow control holds back the rest until it is read. compressedBytes is
// the size of the compressed form that the caller holds, or 0.
func (r *rpc) reserveMessage(byteCount int64, compressedBytes int, waitTime *time.Duration) (*sharedReservation, error) {
	messageBytes := max(int(byteCount), compressedBytes)
	switch {
	case byteCount > maxMessageBytes:
		return nil, status.Errorf(codes.ResourceExhausted, "message has %d bytes, the limit is %d", byteCount, maxMessageBytes)
	case messageBytes <= streamWindowBytes:
		return nil, nil
	}
	defer r.stream.startKeepalives()()
	reserved, ok := r.getMemoryBudget().reserveMessageMemory(r.ctx, messageBytes, int(byteCount)+compressedBytes, streamWindowBytes+compressedBytes, waitTime)
	if !ok {
		return nil, errNoMemory
	}
	return newSharedReservation(reserved), nil
}

// refuseMessage handles a message that has no memory. That of a stream is skimmed, so that
// its calls get their refusals and the stream continues.
func (r *rpc) refuseMessage(body io.Reader, isCompressed bool) (refused message, err error) {
	if r.stream == nil {
		return message{}, errNoMemory
	}
	content := body
	if isCompressed {
		if content, err = encoding.GetCompressor(gzip.Name).Decompress(body); err != nil {
			return message{}, errNoMemory
		}
		defer content.(io.Closer).Close() //nolint:errcheck // As in decompressGzip.
	}
	limited := &io.LimitedReader{R: content, N: maxMessageBytes + 1}
	if refused.data, err = apicodec.SkimCalls(limited, streamWindowBytes); err != nil || limited.N == 0 {
		return message{}, errNoMemory
	}
	refused.isRefused = true
	return refused, nil
}

// bodyReader reads the remaining bytes of a message, without widening the stream's window.
type bodyReader struct {
	reader         messageReader
	remainingBytes int
}

// newBodyReader returns a bodyReader whose reads count as progress of the connection's uploads.
func (r *rpc) newBodyReader(byteCount int) io.Reader {
	return io.TeeReader(&bodyReader{r.reader, byteCount}, &r.connection.uploads)
}

func (b *bodyReader) Read(buffer []byte) (int, error) {
	if b.remainingBytes == 0 {
		return 0, io.EOF
	}
	buffers, err := b.reader.Read(min(len(buffer), b.remainingBytes))
	if err != nil {
		return 0, fmt.Errorf("read the message: %v", err) //nolint:errorlint // An io.EOF is not the end of the message.
	}
	defer buffers.Free()
	b.remainingBytes -= buffers.Len()
	return buffers.CopyTo(buffer), nil
}

func (r *rpc) startTransferTimer(byteCount int) *time.Timer {
	return time.AfterFunc(r.service.getTransferTimeout(byteCount), r.closeConnection)
}

// readLargeBody sets the data of received, which has its memory. After errNoMemory the RPC must end,
// which ends the read and then releases that memory.
func (r *rpc) readLargeBody(received *message, byteCount int) error {
	var (
		data []byte
		err  error
	)
	memory := received.memory
	finished, ok := r.getMemoryBudget().runUpload(&memory.reservation, func() {
		defer r.startTransferTimer(byteCount).Stop()
		data, err = r.readBody(byteCount)
	})
	if !ok {
		received.memory = nil
		go func() {
			<-finished
			memory.dropReference()
		}()
		return errNoMemory
	}
	received.data = data
	return err
}

func (r *rpc) readBuffers(byteCount int) (mem.BufferSlice, error) {
	buffers, err := r.reader.Read(byteCount)
	if errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	}
	return buffers, err
}

func (r *rpc) readBody(byteCount int) ([]byte, error) {
	r.connection.uploads.largeBodyCount.Add(1)
	defer r.connection.uploads.largeBodyCount.Add(-1)
	buffers, err := r.readBuffers(byteCount)
	if err != nil {
		return nil, err
	}
	defer buffers.Free()
	return buffers.Materialize(), nil
}

// decompressMessage replaces gzip data by its content. gRPC refuses other encodings.
func (r *rpc) decompressMessage(received *message) (err error) {
	const sizeFieldBytes = 4 // The content's size ends the data.
	compressed, byteCount := received.data, int64(0)
	if len(compressed) >= sizeFieldBytes {
		byteCount = int64(binary.LittleEndian.Uint32(compressed[len(compressed)-sizeFieldBytes:]))
	}
	received.memory.dropReference() // A holder of a message pool must not wait for one.
	if received.memory, err = r.reserveMessage(byteCount, len(compressed), &received.waitTime); err != nil {
		return err
	}
	if received.memory != nil {
		defer received.memory.shrinkTo(int(byteCount))
	}
	if received.data, err = decompressGzip(compressed, byteCount); err != nil {
		return status.Errorf(codes.InvalidArgument, "decompress the message: %v", err)
	}
	return nil
}

func decompressGzip(compressed []byte, byteCount int64) ([]byte, error) {
	reader, err := encoding.GetCompressor(gzip.Name).Decompress(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	defer reader.(io.Closer).Close() //nolint:errcheck // It returns the decompressor to a pool; Read has reported any error.
	content := bytes.NewBuffer(make([]byte, 0, byteCount+bytes.MinRead))
	readCount, err := content.ReadFrom(io.LimitReader(reader, byteCount+1))
	if err == nil && readCount != byteCount {
		err = fmt.Errorf("the content exceeds the %d bytes that its trailer states", byteCount)
	}
	return content.Bytes(), err
}
