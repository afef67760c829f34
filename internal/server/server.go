// Package server runs one node as a process: it composes the replica, the identity, the
// scrubber and monitoring with storage, the peer transport and the client API.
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

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/budget"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/feed"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/identity"
	"github.com/forestamp/forestamp/internal/server/listener"
	"github.com/forestamp/forestamp/internal/server/monitoring"
	"github.com/forestamp/forestamp/internal/server/mover"
	"github.com/forestamp/forestamp/internal/server/replica"
	"github.com/forestamp/forestamp/internal/server/resharding"
	"github.com/forestamp/forestamp/internal/server/scrub"
	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/transport"
	"github.com/forestamp/forestamp/internal/server/versioning"
	"github.com/forestamp/forestamp/internal/topology"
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
	Clock    host.Clock
	FS       vfs.FS
	Emulator transport.Emulator
}

// Server is one running node. It implements api.Backend.
type Server struct {
	*host.Host
	options Options

	file          *config.Cluster // The cluster file as it was read.
	topologyMutex sync.Mutex      // Guards file and alternativesInUse, and serializes applyTopology.
	isStateLoaded atomic.Bool
	// alternativesInUse holds the conflicts whose node listens only at the alternative address.
	alternativesInUse []config.AddressConflict

	identity   *identity.Manager
	driver     *replica.Driver
	scrubber   *scrub.Scrubber
	monitor    *monitoring.Monitor
	versions   *versioning.Tracker
	feed       *feed.Service
	mover      *mover.Service
	resharding *resharding.Service

	descriptors    budget.Descriptors // Guarded by topologyMutex once the server runs.
	clients        *listener.Limiter
	memoryGuard    *budget.Guard
	listeners      *listeners
	isStartBlocked atomic.Bool // By a full disk.

	isLeaseReleaseDue atomic.Bool // See releaseRestartLeases.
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
			if s.Fail(nil); s.listeners != nil {
				_ = s.listeners.httpServer.Close()
			}
			err = errors.Join(err, s.closeResources())
		}
	}()
	if s.DescriptorLimit, err = budget.GetDescriptorLimit(); err != nil {
		return nil, err
	}
	if s.descriptors, err = s.splitDescriptors(cluster); err != nil {
		return nil, err
	}
	s.clients, s.memoryGuard = listener.NewLimiter(s.descriptors.ClientCount), budget.NewGuard()
	s.monitor = monitoring.New(s.Host, monitoring.Sources{Replica: s.driver, Identity: s.identity, Scrubber: s.scrubber, Versions: s.versions, Clients: s.clients})
	s.resharding = resharding.NewService(s.Host, reshardingBackend{s.identity, s.driver, s.monitor, s.mover})
	if cluster.TLSDirectory != "" {
		if s.Credentials, err = security.LoadNode(cluster.TLSDirectory, cluster.ListNodeNames(), self); err != nil {
			return nil, fmt.Errorf("tls_directory: %w", err)
		}
	}
	s.listeners, err = startHTTPServer(s)
	// If a server is already running, the error of the directory lock is clearer than that of the address.
	if err := cmp.Or(s.openStorage(cluster), err); err != nil {
		return nil, err
	}
	if err := s.identity.Load(); err != nil {
		return nil, err
	}
	if err := s.scrubber.Load(); err != nil {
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
	h := host.New(cluster, self, options.DataDirectory, options.Logger)
	h.Clock = cmp.Or(options.Clock, h.Clock)
	s := &Server{Host: h, options: options, file: cluster, identity: identity.NewManager(h), driver: replica.NewDriver(h)}
	s.scrubber = scrub.New(s.driver)
	s.driver.Scrubber = s.scrubber
	s.versions = versioning.NewTracker(h, s.driver.GetClusterStore(), versioning.Supported)
	s.mover = mover.NewService(h, s.driver)
	s.feed = feed.NewService(h, feedBackend{s.scrubber, s.identity, s.driver, s.versions}, budget.NewTable(h.GetCluster().MemoryBudgetMiB).WatchCount)
	return s
}

func (s *Server) openStorage(cluster *config.Cluster) (err error) {
	storageBytes := budget.NewTable(cluster.MemoryBudgetMiB).StorageBytes
	if err := storage.CheckMemory(storageBytes); err != nil {
		return fmt.Errorf("cluster file %s: memory_budget_mib is %d, expected at most this machine's memory in MiB: %w", s.options.ClusterFile, cluster.MemoryBudgetMiB, err)
	}
	s.Storage, err = storage.Open(s.DataDirectory, storage.Options{
		FS:                s.options.FS,
		MemoryBytes:       storageBytes,
		ShardCount:        cluster.ShardCount,
		CheckVersionFile:  s.versions.LoadRecord,
		GetActiveVersion:  s.versions.GetActiveVersion,
		EncryptsSnapshots: cluster.TLSDirectory != "",
		BeforeMigration: func(data []byte) error {
			_, err := identity.DecodeStoredIdentity(data, cluster, s.Self)
			return err
		},
		CheckStoredKey: func(data []byte, key string) error {
			layout := s.Layout
			if data != nil {
				stored, err := identity.DecodeStoredIdentity(data, cluster, s.Self)
				if err != nil {
					return err
				}
				layout.GroupCount = int(stored.Identity.GroupCount)
			}
			group, expected := layout.GetKeyGroup(key), layout.GetGroup(s.Self)
			if group == expected {
				return nil
			}
			return fmt.Errorf("its store belongs to another data directory: it has a key of group %d, expected group %d", group, expected)
		},
		OwnershipKey:           clusterstate.NewOwnershipKey(s.Layout.GetGroup(s.Self)),
		RecordBytes:            int64(cluster.RecordRetentionMiB) << 20,
		RecordDiskPercent:      cluster.RecordRetentionPercent,
		RecordAge:              time.Duration(cluster.RecordRetentionSeconds) * time.Second,
		ErasureBound:           time.Duration(cluster.ErasureBoundSeconds) * time.Second,
		SnapshotBytesPerSecond: int64(cluster.SnapshotRateMiB) << 20,
		OpenTableCount:         s.descriptors.TableCount,
		Logger:                 s.Logger,
		OnOpenBlocked:          s.reportBlockedStart,
		OnDurable:              s.driver.SetDurableSlot,
	})
	if err != nil {
		return s.DescribeStorageError(err)
	}
	return nil
}

func (s *Server) openTransport(cluster *config.Cluster) error {
	socket, err := listener.ListenOnAddress(s.getListenAddresses().Peer)
	if err != nil {
		return fmt.Errorf("peer_address: %w", err)
	}
	listener.LogBoundAddresses(s.Logger, socket, s.getListenAddresses().Peer, "--listen-peer")
	settings := transport.Config{
		Layout: s.Layout, Self: s.Self, Listener: socket, Logger: s.Logger, Emulator: s.options.Emulator,
		HandleFrame: s.driver.HandleFrame, HandleStream: s.handleStream, HandleDuplicateProcess: s.logDuplicateProcess,
		GetIdentity: s.identity.GetEncodedIdentity, CheckIdentity: s.identity.CheckPeerIdentity,
		GetVersions: s.versions.GetVersions, CheckVersions: s.versions.CheckVersions,
		QueueBytes:        budget.NewTable(cluster.MemoryBudgetMiB).SendQueueBytes,
		MaxHandshakeCount: s.descriptors.HandshakeCount, Redundancy: transport.Redundancy{MaxConnectionCount: s.descriptors.RotationCount},
	}
	for _, n := range cluster.Nodes {
		settings.Addresses = append(settings.Addresses, n.PeerAddress)
	}
	if s.Credentials != nil {
		settings.Credentials = s.Credentials
	}
	if s.Transport, err = transport.New(settings); err != nil {
		return errors.Join(err, socket.Close())
	}
	return nil
}

// Run serves until ctx ends, then drains and stops. After an error the process
// must exit: nothing is closed, because the disk may no longer answer.
func (s *Server) Run(ctx context.Context) error {
	n := s.GetCluster().Nodes[s.Self]
	s.Logger.Info("server started", "version", config.GetVersion(), "region", n.Region, "group", n.Group, "tls", s.Credentials != nil,
		"peer_address", n.PeerAddress, "client_address", n.ClientAddress, "http_address", n.HTTPAddress,
		"max_client_connections", s.clients.GetMaxCount())
	s.monitor.StartSampling()
	s.Background.Go(s.versions.FollowState)
	s.Background.Go(func() {
		if trusted, err := s.identity.WaitForIdentity(s.Context); err == nil {
			s.driver.StartClusterStateCache(s.identity.GetClusterID(), s.identity.GetInitialLayout())
			s.startFollowingTopology()
			if err := s.runReplica(trusted); err != nil {
				s.Fail(err)
			}
		}
		if s.Context.Err() == nil && s.scrubber.IsQuarantined() {
			if err := s.driver.RunQuarantineEraser(s.scrubber.GetQuarantineSlot()); err != nil {
				s.Fail(s.DescribeStorageError(err))
			}
		}
	})
	select {
	case <-s.Storage.Failed():
		return s.DescribeStorageError(s.Storage.Err())
	case <-s.Context.Done():
		return context.Cause(s.Context)
	case <-ctx.Done():
	}
	drainContext, cancel := context.WithTimeout(s.Context, drainTimeout)
	defer cancel()
	replacedAt := s.driver.AnnounceStop()
	if err := s.driver.Drain(drainContext); err != nil {
		s.Logger.Warn("stopping with calls in flight", "in_flight_count", s.driver.GetStatus().InFlightCount)
	}
	host.SleepContext(drainContext, time.Until(replacedAt))
	if s.Fail(nil); context.Cause(s.Context) != context.Canceled {
		return context.Cause(s.Context)
	}
	s.listeners.stopServing()
	s.Storage.CancelSpaceWaits()
	closed := make(chan error, 1)
	go func() { closed <- s.closeResources() }()
	var err error
	select {
	case err = <-closed:
	case <-s.Storage.Failed():
		err = s.Storage.Err()
	case <-time.After(closeTimeout):
		return fmt.Errorf("storage did not close within %v, so the disk is stalled; the next start recovers from the log", closeTimeout)
	}
	if storage.IsDiskFull(s.Storage.Err()) {
		s.Logger.Warn("the store was not flushed, because the disk is full; the next start recovers from the log")
		err = nil
	}
	s.Logger.Info("server stopped")
	return err
}

// runReplica runs the replica and its background work until the server stops or quarantines it.
func (s *Server) runReplica(isTrusted bool) error {
	if s.scrubber.IsQuarantined() {
		return nil
	}
	if isConfirmed, err := s.driver.WaitForConfirmation(); !isConfirmed || err != nil {
		return err
	}
	if err := s.scrubber.AddStoredEvidence(s.ReplicaContext); err != nil {
		return err
	}
	s.Background.Go(s.identity.ProbeUntilCurrent)
	s.Background.Go(s.scrubber.Run)
	s.Background.Go(s.releaseRestartLeases)
	s.Background.Go(s.resharding.Run)
	return s.driver.Run(isTrusted)
}

// closeResources releases what Open acquired, except the listeners. s.Context must have ended.
func (s *Server) closeResources() (err error) {
	s.Background.Wait()
	if s.Transport != nil {
		err = s.Transport.Close()
	}
	if s.Storage != nil {
		err = errors.Join(err, s.Storage.Close())
	}
	return err
}
