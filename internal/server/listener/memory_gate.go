package listener

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
)

// gRPC and net/http buffer what they read before any handler can reserve memory for it: up to a window for
// each stream. So the sockets of clients are not read while the process lacks memory, and TCP holds back their senders.

const (
	// exemptHTTPBytes holds the TLS handshake and the request of a health check, which looks like any other client until both are read.
	// These first bytes of a connection may pass a closed gate.
	exemptHTTPBytes = 4 << 10
	// exemptPollInterval separates the calls of StartExemptRead for one connection.
	exemptPollInterval = 250 * time.Millisecond
)

// MemoryGate admits the reads of client connections.
type MemoryGate interface {
	// StartRead returns nil if a connection may read, which must call FinishRead once it has handled the data.
	// Otherwise the caller waits for the channel to close, and asks again.
	StartRead() <-chan struct{}
	FinishRead()
	// StartExemptRead reports whether a small read that StartRead has refused may proceed. If so, it must call FinishRead too.
	StartExemptRead() bool
}

// GateListener returns listener, which must accept TCP connections, with gate before their reads.
func GateListener(listener net.Listener, gate MemoryGate) net.Listener {
	return gatedListener{listener, gate}
}

type gatedListener struct {
	net.Listener
	gate MemoryGate
}

// Accept implements net.Listener. It does not wait for the gate, because a health check would then wait for each connection ahead of it.
func (l gatedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	gated := newGatedConnection(connection, l.gate)
	gated.exemptBytes.Store(exemptHTTPBytes)
	return gated, nil
}

type connectionKey struct{}

// GateRequests makes a POST that has arrived within exemptHTTPBytes wait for the gate.
// server must serve a GateListener, with or without TLS, and have no ConnContext yet.
func GateRequests(server *http.Server) {
	handler := server.Handler
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		if secure, hasTLS := connection.(*tls.Conn); hasTLS {
			connection = secure.NetConn()
		}
		return context.WithValue(ctx, connectionKey{}, connection)
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if c := request.Context().Value(connectionKey{}).(*gatedConnection); request.Method == http.MethodPost && c.exemptBytes.Load() >= 0 {
			c.finishRead() // A request that waits is no read in progress.
			if !c.waitUntilAdmitted(c.gate.StartRead) {
				panic(http.ErrAbortHandler) // The socket is closed.
			}
			c.gate.FinishRead()
		}
		handler.ServeHTTP(writer, request)
	})
}

// GateCredentials is GateListener for gRPC, which sets its socket options only on a *net.TCPConn from its listener.
func GateCredentials(inner credentials.TransportCredentials, gate MemoryGate) credentials.TransportCredentials {
	return gatedCredentials{inner, gate}
}

type gatedCredentials struct {
	credentials.TransportCredentials
	gate MemoryGate
}

// ServerHandshake implements credentials.TransportCredentials.
func (c gatedCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	gated := newGatedConnection(connection, c.gate)
	// If the Limiter closes the socket before gRPC has set its options, gRPC drops gated without a Close.
	runtime.AddCleanup(gated, func(isReading *atomic.Bool) {
		if isReading.Swap(false) {
			c.gate.FinishRead()
		}
	}, gated.isReading)
	gated.waitUntilAdmitted(gated.startRead) // gRPC then allocates the state of the connection. If this fails, so does the first read.
	return c.TransportCredentials.ServerHandshake(gated)
}

type gatedConnection struct {
	*net.TCPConn
	gate   MemoryGate
	socket syscall.RawConn
	// isReading is set from a successful StartRead until the next read or Close.
	isReading *atomic.Bool
	isClosed  atomic.Bool
	// exemptBytes is what remains of exemptHTTPBytes, or negative.
	exemptBytes atomic.Int64
	// readSocket is the method value of readIfAdmitted, so that a read allocates nothing.
	readSocket func(descriptor uintptr) bool
	read       readyRead
}

// readyRead holds the arguments and results of one ReadOnReady.
type readyRead struct {
	pool                   mem.BufferPool
	bufferBytes, byteCount int
	buffer                 *[]byte
	err                    error
	retry                  <-chan struct{}
}

func newGatedConnection(connection net.Conn, gate MemoryGate) *gatedConnection {
	c := &gatedConnection{TCPConn: connection.(*net.TCPConn), gate: gate, isReading: new(atomic.Bool)}
	c.socket, _ = c.SyscallConn() // It fails only for a nil connection.
	c.readSocket = c.readIfAdmitted
	return c
}

func (c *gatedConnection) startRead() <-chan struct{} {
	retry := c.gate.StartRead()
	if retry == nil {
		c.markReading()
	}
	return retry
}

func (c *gatedConnection) markReading() {
	if c.isReading.Store(true); c.isClosed.Load() {
		c.finishRead()
	}
}

// startExemptRead is startRead within exemptHTTPBytes. It polls, because memory for it can return long before the gate opens.
func (c *gatedConnection) startExemptRead() <-chan struct{} {
	if c.gate.StartRead() == nil || c.gate.StartExemptRead() {
		c.markReading()
		return nil
	}
	retry := make(chan struct{})
	time.AfterFunc(exemptPollInterval, func() { close(retry) })
	return retry
}

func (c *gatedConnection) finishRead() {
	if c.isReading.Swap(false) {
		c.gate.FinishRead()
	}
}

// waitUntilAdmitted repeats startRead until that succeeds. It fails once the socket is closed, so that the connection's memory is freed while the gate admits no read.
func (c *gatedConnection) waitUntilAdmitted(startRead func() <-chan struct{}) bool {
	for retry := startRead(); retry != nil; retry = startRead() {
		if c.socket.Control(func(uintptr) {}) != nil {
			return false
		}
		<-retry
	}
	return true
}

// Read waits after the read, whose buffer exists already. An idle connection would have passed an earlier check long before its data.
func (c *gatedConnection) Read(buffer []byte) (int, error) {
	c.finishRead()
	byteCount, err := c.TCPConn.Read(buffer)
	startRead := c.startRead
	if c.exemptBytes.Add(-int64(byteCount)) >= 0 {
		startRead = c.startExemptRead
	}
	if byteCount > 0 && !c.waitUntilAdmitted(startRead) {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

// Close implements net.Conn.
func (c *gatedConnection) Close() error {
	c.isClosed.Store(true)
	c.finishRead()
	return c.TCPConn.Close()
}

// ReadOnReady implements the Reader of gRPC's package readyreader, through which a connection without TLS has no buffer while it waits.
func (c *gatedConnection) ReadOnReady(bufferBytes int, pool mem.BufferPool) (*[]byte, int, error) {
	for {
		c.read = readyRead{pool: pool, bufferBytes: bufferBytes}
		err := c.socket.Read(c.readSocket)
		read := c.read
		switch c.read = (readyRead{}); {
		case err != nil:
			return nil, 0, err
		case read.retry == nil:
			return read.buffer, read.byteCount, read.err
		}
		<-read.retry
	}
}

// readIfAdmitted reports whether it has set the results in c.read, which it has not if the socket has no data.
func (c *gatedConnection) readIfAdmitted(descriptor uintptr) bool {
	r := &c.read
	c.finishRead()
	if r.retry = c.startRead(); r.retry != nil {
		return true
	}
	buffer := r.pool.Get(r.bufferBytes)
	byteCount, err := syscall.Read(int(descriptor), *buffer)
	for err == syscall.EINTR {
		byteCount, err = syscall.Read(int(descriptor), *buffer)
	}
	if byteCount > 0 {
		r.buffer, r.byteCount, r.err = buffer, byteCount, nil
		return true
	}
	r.pool.Put(buffer)
	c.finishRead()
	r.err = cmp.Or(err, io.EOF)
	return err != syscall.EAGAIN
}
