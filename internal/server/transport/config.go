package transport

import (
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/forestamp/forestamp/internal/protocol/upgrade"
	"github.com/forestamp/forestamp/internal/topology"
)

// MaxIdentityBytes bounds the cluster identity in a handshake.
const MaxIdentityBytes = 64 << 10

// The defaults of Config.MaxHandshakeCount and Redundancy.MaxConnectionCount.
const (
	DefaultMaxHandshakeCount  = 1024
	DefaultMaxConnectionCount = 64
)

// Config holds the parameters of a Transport. Its functions are called
// concurrently.
type Config struct {
	Layout topology.Layout
	Self   topology.NodeID
	// Listener accepts the peers' TCP connections. The Transport closes it.
	Listener net.Listener
	// Addresses holds the host:port of every node, indexed by NodeID. See Transport.SetAddress.
	Addresses []string

	// HandleFrame receives each frame, in memory that it may keep. Connections
	// share goroutines, so while it blocks, other peers' frames and Close wait too.
	HandleFrame func(from topology.NodeID, data []byte)
	// HandleStream, if set, serves a stream that a peer opened with OpenStream.
	// The stream is closed when it returns.
	HandleStream func(from topology.NodeID, stream net.Conn)
	// HandleDuplicateProcess, if set, is called every few seconds while two processes send frames as one node.
	HandleDuplicateProcess func(node topology.NodeID, remoteAddresses [2]string)

	// GetIdentity returns the opaque identity of this node's cluster, or nil while
	// the node has none.
	GetIdentity func() []byte
	// CheckIdentity runs on both ends of every handshake with the identity of the
	// other end, which may be empty. A connection is established only if both
	// return nil. The dialing end's check runs even if the accepting end rejected
	// it, so a node without an identity can learn one through Probe.
	CheckIdentity func(from topology.NodeID, identity []byte) error
	// GetVersions and CheckVersions, if set, do the same for the versions. That check follows a successful CheckIdentity.
	GetVersions   func() upgrade.Versions
	CheckVersions func(from topology.NodeID, versions upgrade.Versions) error

	// Credentials, if set, enables mutual TLS.
	Credentials Credentials
	// Emulator, if set, delays and drops incoming frames.
	Emulator Emulator
	// Redundancy tunes the response to packet loss. The zero value is the default.
	Redundancy Redundancy
	// MaxHandshakeCount bounds the unauthenticated connections. Further ones wait
	// in the listener's backlog.
	MaxHandshakeCount int
	// QueueBytes bounds the large frames that wait on all connections together, beyond one on each. It is raised to what one full queue needs.
	QueueBytes int
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Credentials supplies the TLS configurations of peer connections.
type Credentials interface {
	// GetPeerServerConfig returns the configuration for an accepted connection.
	GetPeerServerConfig() *tls.Config
	// GetPeerClientConfig returns the configuration for a dialed connection.
	GetPeerClientConfig() *tls.Config
	// VerifyPeer returns an error unless the certificate in state belongs to node.
	VerifyPeer(state tls.ConnectionState, node topology.NodeID) error
}

// EmulatedFrameHandler takes a frame with its send time (hrtimer.Now). tag holds its other header fields.
type EmulatedFrameHandler = func(sentAt time.Duration, tag uint64, payload []byte)

// Emulator stands between the sockets and Config.HandleFrame in a test cluster.
type Emulator interface {
	// OpenLink is called once per connection. The result is called in order with
	// each frame, and passes it to deliver at most once, from any goroutine.
	OpenLink(from topology.NodeID, headerBytes int, deliver EmulatedFrameHandler) EmulatedFrameHandler
	// SetManualDelivery selects whether deliver is called only by DeliverDueFrames.
	SetManualDelivery(isManual bool)
	// DeliverDueFrames makes the deliver calls that are due.
	DeliverDueFrames()
	// IsPartitioned reports whether streams to and from peer must fail.
	IsPartitioned(peer topology.NodeID) bool
}

// Redundancy sets how inter-region frames are sent to a peer that observes
// packet loss. journal/packet-loss.md compares the values.
type Redundancy struct {
	// CopyCount is the number of connections that carry each frame. Default 2.
	CopyCount int
	// MaxConnectionCount bounds the rotating connections per peer. Default 64.
	MaxConnectionCount int
}

// Stats holds cumulative counters of a Transport, and its current state.
type Stats struct {
	SentFrames, SentBytes         uint64 // Passed to a connection, copies included.
	RemoteSentBytes               uint64 // Of the frames and streams to other regions.
	ReceivedFrames, ReceivedBytes uint64 // Copies included.
	DroppedFrames                 uint64 // Not sent: disconnected, queue full or expired.
	DuplicateFrames               uint64 // Redundant copies that were discarded.
	CorruptFrames                 uint64
	FailedHandshakes              uint64
	LossStalls                    uint64 // Delays with the signature of a TCP retransmission.
	ConnectionCount               int    // Open sockets, in both directions.
	RequestsRedundancy            bool   // This node asks its peers for redundant copies.
}
