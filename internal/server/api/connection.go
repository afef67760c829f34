package api

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/stats"

	"github.com/forestamp/forestamp/internal/format/apicodec"
)

// minOutputCapacity exceeds the 1 KiB up to which gRPC returns no buffer to its pool.
const minOutputCapacity = 1<<10 + 1

// outputPieceBytes is the unit in which the progress of a message is observed. gRPC writes one frame of up to
// 16 KiB per RPC in round-robin order, and a round can take seconds, so each full frame must complete a piece.
const outputPieceBytes = 8 << 10

// connection tracks the messages that gRPC has queued on one connection. They stay
// in memory after their RPC has ended, until the client reads or the connection
// closes. gRPC reports only the former, by freeing the message.
type connection struct {
	id         ConnectionID
	remote     net.Addr
	sharesOnce sync.Once
	shares     *callPools
	uploads    smallUploads

	mutex    sync.Mutex
	queued   map[*outputMessage]*rpc
	isClosed bool
	service  *Service // Has the connection among its replySenders, unless it is nil.
	// progressedAt is when gRPC last freed a piece of a long message, or a message that flow control or the link had delayed.
	progressedAt time.Time
	// lastSender is the RPC of that message, and earlierProgressAt the last progress of any other RPC.
	lastSender        *rpc
	earlierProgressAt time.Time
}

// recordProgress needs the mutex.
func (c *connection) recordProgress(sender *rpc, now time.Time) {
	if sender != c.lastSender {
		c.lastSender, c.earlierProgressAt = sender, c.progressedAt
	}
	c.progressedAt = now
}

// registerWithService precedes the first RPC of s on the connection.
func (c *connection) registerWithService(s *Service) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.shares = s.memory.newConnectionShares(); !c.isClosed {
		c.service = s
		s.replySenders.Store(c, c.id)
	}
}

func (c *connection) getStalledReplyTime(cutoff time.Time) (oldest time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.progressedAt.Before(cutoff) {
		return time.Time{} // An RPC without progress may be waiting for its share of the connection's window.
	}
	for output, sender := range c.queued {
		if sender.progressedAt.Before(cutoff) && (oldest.IsZero() || output.queuedAt.Before(oldest)) {
			oldest = output.queuedAt
		}
	}
	return oldest
}

// connectionTracker is the stats.Handler that gives the context of each RPC its connection.
type connectionTracker struct{}

func (t connectionTracker) TagConn(ctx context.Context, info *stats.ConnTagInfo) context.Context {
	id := ConnectionID{info.LocalAddr.String(), info.RemoteAddr.String()}
	return context.WithValue(ctx, t, &connection{id: id, remote: info.RemoteAddr, queued: map[*outputMessage]*rpc{}})
}

func (connectionTracker) HandleConn(ctx context.Context, event stats.ConnStats) {
	if _, isEnd := event.(*stats.ConnEnd); !isEnd {
		return
	}
	c := getConnection(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed = true; c.service != nil {
		c.service.replySenders.Delete(c)
	}
	for output := range c.queued {
		c.releaseMessage(output)
	}
}

func (connectionTracker) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }
func (connectionTracker) HandleRPC(context.Context, stats.RPCStats)                       {}

func getConnection(ctx context.Context) *connection {
	return ctx.Value(connectionTracker{}).(*connection)
}

// releaseMessage releases the calls of a queued message. The caller holds the mutex.
func (c *connection) releaseMessage(output *outputMessage) {
	sender := c.queued[output]
	index := slices.Index(sender.queuedMessages, output)
	if sender.queuedMessages = slices.Delete(sender.queuedMessages, index, index+1); index == 0 {
		sender.restartSendTimer()
	}
	delete(c.queued, output)
	releaseCalls(output.calls)
	output.calls = output.calls[:0]
}

// outputMessage is an encoded message with the calls that it answers, whose memory
// stays reserved while it is queued. It is the mem.BufferPool of its own buffer.
type outputMessage struct {
	apicodec.Message
	calls      []*call
	connection *connection
	queuedAt   time.Time
}

// outputMessages is shared, so that an idle stream has no buffer.
var outputMessages = sync.Pool{New: func() any { return new(outputMessage) }}

func newOutputMessage() *outputMessage {
	output := outputMessages.Get().(*outputMessage)
	if output.Data == nil {
		output.Data = make([]byte, 0, minOutputCapacity)
	}
	return output
}

// Get implements mem.BufferPool.
func (m *outputMessage) Get(length int) *[]byte { return new(make([]byte, length)) }

// Put implements mem.BufferPool: gRPC has written or discarded the message.
func (m *outputMessage) Put(*[]byte) {
	c := m.connection
	c.mutex.Lock()
	sender := c.queued[m]
	isReusable := sender != nil
	if isReusable {
		c.releaseMessage(m)
		if time.Since(m.queuedAt) >= evictionPollInterval {
			c.recordProgress(sender, time.Now())
		}
	}
	c.mutex.Unlock()
	if isReusable {
		m.Reset()
		outputMessages.Put(m)
	}
}

// outputPiecePool is the mem.BufferPool of all pieces of an outputMessage but the last.
type outputPiecePool struct{ *outputMessage }

// Put records the progress of the message's RPC and connection.
func (p outputPiecePool) Put(*[]byte) {
	c := p.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sender := c.queued[p.outputMessage]; sender != nil {
		sender.progressedAt = time.Now()
		c.recordProgress(sender, sender.progressedAt)
	}
}

// newBuffers returns m as an argument of SendMsg. A long one is in pieces, which gRPC frees in order as it writes them.
func (m *outputMessage) newBuffers() any {
	var pieces mem.BufferSlice
	rest := m.Data
	for ; len(rest) >= outputPieceBytes+minOutputCapacity; rest = rest[outputPieceBytes:] {
		pieces = append(pieces, mem.NewBuffer(new(rest[:outputPieceBytes]), outputPiecePool{m}))
	}
	if pieces == nil {
		return mem.NewBuffer(&m.Data, m)
	}
	return append(pieces, mem.NewBuffer(new(rest), m))
}

// restartSendTimer starts the timeout of the first queued message of r. The others cannot be sent
// before it, so their timeouts have not begun. The caller holds the connection's mutex.
func (r *rpc) restartSendTimer() {
	r.progressedAt = time.Now()
	r.sendStartedAt = r.progressedAt
	switch {
	case len(r.queuedMessages) == 0:
		r.sendTimer.Stop()
	case r.sendTimer == nil:
		r.sendTimer = time.AfterFunc(r.getSendTimeout(), func() {
			if r.checkSendTimeout() {
				r.closeConnection()
			}
		})
	default:
		r.sendTimer.Reset(r.getSendTimeout())
	}
}

func (r *rpc) getSendTimeout() time.Duration {
	return r.service.getTransferTimeout(len(r.queuedMessages[0].Data))
}

// checkSendTimeout reports whether the first queued message of r has timed out. The RPCs of a connection share its
// window, so the timeout counts from the last progress of another one, unless a call waits for memory.
func (r *rpc) checkSendTimeout() bool {
	c := r.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(r.queuedMessages) == 0 || time.Since(r.sendStartedAt) < r.getSendTimeout() {
		return false // restartSendTimer has run since the timer fired.
	}
	otherProgressAt := c.progressedAt
	if c.lastSender == r {
		otherProgressAt = c.earlierProgressAt
	}
	if time.Since(otherProgressAt) >= r.getSendTimeout() || r.service.memory.hasBlockedReservation() || r.service.bulkMemory.hasBlockedReservation() {
		return true
	}
	r.sendTimer.Reset(evictionPollInterval)
	return false
}

// sendMessage takes over output and its calls, also after an error.
func (r *rpc) sendMessage(output *outputMessage) error {
	c := r.connection
	c.mutex.Lock()
	output.connection, output.queuedAt, c.queued[output] = c, time.Now(), r
	if r.queuedMessages = append(r.queuedMessages, output); len(r.queuedMessages) == 1 {
		r.restartSendTimer()
	}
	isClosed := c.isClosed
	c.mutex.Unlock()

	err := r.serverStream.SendMsg(output.newBuffers())
	// If the RPC ends within SendMsg, gRPC may drop the message without freeing it.
	if isClosed || r.ctx.Err() != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.queued[output] == r {
			c.releaseMessage(output)
		}
	}
	return err
}
