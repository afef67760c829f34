// Package server runs one node as a process: it connects the node.Node state
// machine to storage, the peer transport, the client API and monitoring.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/protocol/ordering"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/transport"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// A stopping server waits drainTimeout for its calls in flight, and then
// closeTimeout for its disk.
const (
	drainTimeout = 10 * time.Second
	closeTimeout = 30 * time.Second
)

// Options holds the parameters of a Server.
type Options struct {
	ClusterFile   string
	NodeName      string
	DataDirectory string
	// Listen replaces the node's addresses in the cluster file, at which others still reach it.
	Listen config.ListenAddresses
	// Insecure permits addresses other than loopback without TLS.
	Insecure bool
	Logger   *slog.Logger
	// OnOpen, if set, receives the Server from RunProcess.
	OnOpen func(*Server)

	// Clock, FS and Emulator inject faults into a node of a local cluster. All are
	// nil in production, and each requires a cluster on loopback.
	Clock    Clock
	FS       vfs.FS
	Emulator transport.Emulator
}

// Server is one running node. It implements api.Backend and admin.Backend.
type Server struct {
	options Options
	logger  *slog.Logger
	layout  topology.Layout
	self    topology.NodeID
	cluster atomic.Pointer[config.Cluster] // Replaced by ReloadClusterFile.
	clock   Clock

	ctx            context.Context // Ends when the server must stop.
	fail           context.CancelCauseFunc
	replicaContext context.Context // Ends with ctx, or when the replica is quarantined.
	stopReplica    context.CancelFunc
	background     sync.WaitGroup

	descriptors descriptorBudget
	credentials *security.NodeCredentials // Nil without TLS.
	storage     *storage.Storage
	transport   *transport.Transport
	clients     *connectionLimiter
	listeners   *listeners
	metrics     *metrics
	membership  membership
	callBarrier callBarrier

	replica           atomic.Pointer[replica] // Nil until the node has an identity.
	published         atomic.Pointer[publishedStatus]
	storageMetrics    atomic.Pointer[storage.Metrics]
	slowness          atomic.Pointer[adminv1.Slowness]
	clusterStatus     clusterStatusCache
	durableSlot       atomic.Uint64
	isStartBlocked    atomic.Bool // By a full disk.
	draining          atomic.Bool
	receivingSnapshot atomic.Bool
	catchUp           catchUpState
	scrub             scrubState
	nextPeerWarningAt []atomic.Int64 // By NodeID, in monotonic time.
}

// Open recovers the data directory and listens on the node's addresses. The
// caller must then call Run.
func Open(options Options) (_ *Server, err error) {
	cluster, self, err := loadClusterFile(options)
	if err != nil {
		return nil, err
	}
	s := newServer(options, cluster, self)
	defer func() {
		if err != nil {
			if s.fail(nil); s.listeners != nil {
				_ = s.listeners.httpServer.Close()
			}
			err = errors.Join(err, s.closeResources())
		}
	}()
	descriptorLimit, err := getDescriptorLimit()
	if err != nil {
		return nil, err
	}
	if s.descriptors, err = newDescriptorBudget(descriptorLimit, s.layout); err != nil {
		return nil, err
	}
	s.clients = newConnectionLimiter(min(s.descriptors.clientCount, getConnectionBudget(cluster).maxCount))
	if cluster.TLSDirectory != "" {
		if s.credentials, err = security.LoadNode(cluster.TLSDirectory, cluster.ListNodeNames(), self); err != nil {
			return nil, fmt.Errorf("tls_directory: %w", err)
		}
	}
	s.listeners, err = startHTTPServer(s)
	// If a server is already running, the error of the directory lock is clearer than that of the address.
	if err := cmp.Or(s.openStorage(cluster), err); err != nil {
		return nil, err
	}
	if err := s.loadIdentity(); err != nil {
		return nil, err
	}
	if err := s.loadScrubFile(); err != nil {
		return nil, err
	}
	if err := s.openTransport(cluster); err != nil {
		return nil, err
	}
	if err := s.listeners.startServices(s); err != nil {
		return nil, err
	}
	return s, nil
}

func newServer(options Options, cluster *config.Cluster, self topology.NodeID) *Server {
	s := &Server{
		options: options, logger: options.Logger.With("node", options.NodeName), layout: cluster.GetLayout(), self: self,
		clock: cmp.Or(options.Clock, newSystemClock()), nextPeerWarningAt: make([]atomic.Int64, len(cluster.Nodes)),
	}
	s.ctx, s.fail = context.WithCancelCause(context.Background())
	s.replicaContext, s.stopReplica = context.WithCancel(s.ctx)
	s.scrub.file.Store(&scrubFile{})
	s.cluster.Store(cluster)
	s.published.Store(&publishedStatus{Status: node.Status{Rebuilding: true}})
	s.storageMetrics.Store(&storage.Metrics{})
	s.metrics = newMetrics(s)
	return s
}

func (s *Server) openStorage(cluster *config.Cluster) (err error) {
	storageBytes, _ := splitMemoryBudget(cluster.MemoryBudgetMiB)
	if err := storage.CheckMemory(storageBytes); err != nil {
		return fmt.Errorf("cluster file %s: memory_budget_mib is %d, expected at most this machine's memory in MiB: %w", s.options.ClusterFile, cluster.MemoryBudgetMiB, err)
	}
	s.storage, err = storage.Open(s.options.DataDirectory, storage.Options{
		FS:          s.options.FS,
		MemoryBytes: storageBytes,
		ShardCount:  cluster.ShardCount,
		BeforeMigration: func(identity []byte) error {
			_, err := decodeStoredIdentity(identity, cluster, s.self)
			return err
		},
		CheckStoredKey: func(identity []byte, key string) error {
			group, expected := s.layout.GetKeyGroup(key), s.layout.GetGroup(s.self)
			if group == expected {
				return nil
			}
			if _, err := decodeStoredIdentity(identity, cluster, s.self); identity != nil && err != nil {
				return err // The cluster file or the node's name is the cause.
			}
			return fmt.Errorf("its store belongs to another data directory: it has a key of group %d, expected group %d", group, expected)
		},
		RecordBytes:            int64(cluster.RecordRetentionMiB) << 20,
		RecordDiskPercent:      cluster.RecordRetentionPercent,
		RecordAge:              time.Duration(cluster.RecordRetentionSeconds) * time.Second,
		ErasureBound:           time.Duration(cluster.ErasureBoundSeconds) * time.Second,
		SnapshotBytesPerSecond: int64(cluster.SnapshotRateMiB) << 20,
		OpenTableCount:         s.descriptors.tableCount,
		Logger:                 s.logger,
		OnOpenBlocked:          s.reportBlockedStart,
		BeforeFlush:            s.writeCopiedSlots,
		OnDurable:              func(slot state.Slot) { s.durableSlot.Store(uint64(slot)) },
	})
	if err != nil {
		return s.describeStorageError(err)
	}
	return nil
}

func (s *Server) openTransport(cluster *config.Cluster) error {
	listener, err := listenOnAddress(s.getListenAddresses().Peer)
	if err != nil {
		return fmt.Errorf("peer_address: %w", err)
	}
	settings := transport.Config{
		Layout: s.layout, Self: s.self, Listener: listener, Logger: s.logger, Emulator: s.options.Emulator,
		HandleFrame: s.handleFrame, HandleStream: s.handleStream, HandleDuplicateProcess: s.logDuplicateProcess,
		GetIdentity: s.getEncodedIdentity, CheckIdentity: s.checkPeerIdentity,
		MaxHandshakeCount: s.descriptors.handshakeCount, Redundancy: transport.Redundancy{MaxConnectionCount: s.descriptors.rotationCount},
	}
	for _, n := range cluster.Nodes {
		settings.Addresses = append(settings.Addresses, n.PeerAddress)
	}
	if s.credentials != nil {
		settings.Credentials = s.credentials
	}
	if s.transport, err = transport.New(settings); err != nil {
		return errors.Join(err, listener.Close())
	}
	return nil
}

// announceStop returns the time by which the other nodes will no longer depend on this one.
func (s *Server) announceStop() time.Time {
	status := s.published.Load()
	if !status.running || status.Stage != wire.Active {
		return time.Now()
	}
	s.replica.Load().postInput(protocol.RoleNetwork, protocol.Stopping{})
	return time.Now().Add(status.WarmUpTime)
}

// Run serves until ctx ends, then drains and stops. After an error the process
// must exit: nothing is closed, because the disk may no longer answer.
func (s *Server) Run(ctx context.Context) error {
	n := s.cluster.Load().Nodes[s.self]
	s.logger.Info("server started", "version", config.GetVersion(), "region", n.Region, "group", n.Group, "tls", s.credentials != nil,
		"peer_address", n.PeerAddress, "client_address", n.ClientAddress, "http_address", n.HTTPAddress,
		"max_client_connections", s.clients.maxCount)
	s.background.Go(s.monitorHealth)
	s.background.Go(s.monitorSlowness)
	// Monotonic time 0 is the start of the process, however long it waits for its identity.
	now := s.readClocks()
	s.background.Go(func() {
		if trusted, err := s.waitForIdentity(s.ctx); err == nil && !s.isQuarantined() {
			if err := s.runReplicas(s.replicaContext, ordering.Standing{Trusted: trusted, StartWallTime: now.Wall - now.Monotonic}); err != nil {
				s.fail(err)
			}
			last := s.published.Load()
			s.published.Store(&publishedStatus{Status: node.Status{Rebuilding: last.Rebuilding, Counters: last.Counters}})
		}
		if s.ctx.Err() == nil && s.isQuarantined() {
			if err := s.runQuarantineEraser(); err != nil {
				s.fail(s.describeStorageError(err))
			}
		}
	})
	select {
	case <-s.storage.Failed():
		return s.describeStorageError(s.storage.Err())
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	case <-ctx.Done():
	}
	drainContext, cancel := context.WithTimeout(s.ctx, drainTimeout)
	defer cancel()
	replacedAt := s.announceStop()
	if err := s.Drain(drainContext); err != nil {
		s.logger.Warn("stopping with calls in flight", "in_flight_count", s.published.Load().InFlightCount)
	}
	sleepContext(drainContext, time.Until(replacedAt))
	if s.fail(nil); context.Cause(s.ctx) != context.Canceled {
		return context.Cause(s.ctx)
	}
	s.listeners.stopServing()
	s.storage.CancelSpaceWaits()
	closed := make(chan error, 1)
	go func() { closed <- s.closeResources() }()
	var err error
	select {
	case err = <-closed:
	case <-s.storage.Failed():
		err = s.storage.Err()
	case <-time.After(closeTimeout):
		return fmt.Errorf("storage did not close within %v, so the disk is stalled; the next start recovers from the log", closeTimeout)
	}
	if storage.IsDiskFull(s.storage.Err()) {
		s.logger.Warn("the store was not flushed, because the disk is full; the next start recovers from the log")
		err = nil
	}
	s.logger.Info("server stopped")
	return err
}

// closeResources releases what Open acquired, except the listeners. s.ctx must have ended.
func (s *Server) closeResources() (err error) {
	s.background.Wait()
	if s.transport != nil {
		err = s.transport.Close()
	}
	if s.storage != nil {
		err = errors.Join(err, s.storage.Close())
	}
	return err
}

func (s *Server) getName(id topology.NodeID) string { return s.cluster.Load().Nodes[id].Name }

func (s *Server) readClocks() node.Time {
	return node.Time{Monotonic: s.clock.GetMonotonic(), Wall: s.clock.GetWall()}
}

func (s *Server) describeStorageError(err error) error {
	if errors.Is(err, storage.ErrDirectoryInUse) || errors.Is(err, storage.ErrInsufficientSpace) || errors.Is(err, storage.ErrForeignFiles) {
		return err
	}
	return fmt.Errorf("storage failure: %w. Correct the cause and restart. If the data is damaged, move %s away and "+
		"restart: the node rebuilds from its peers, provided that they are healthy", err, s.options.DataDirectory)
}
