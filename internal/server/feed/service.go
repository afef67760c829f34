// Package feed serves the change feed: it reads each group from a replica over the peer transport,
// and drives the merger of internal/protocol/feed for each Watch.
package feed

import (
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// maxReadCount bounds the concurrent reads of this node's records.
const maxReadCount = 4

// archiveWatchCount is the number of watches that only archivers can take, beside those of clients.
const archiveWatchCount = 1

// GetPeakBytes returns the size of the pages and responses that a Service holds at most. A page can exceed its size by one slot.
func GetPeakBytes(watchCount int) int {
	return (watchCount+archiveWatchCount)*(2*watchPageBytes+maxResponseBytes) + maxReadCount*feed.MaxPageBytes
}

// Backend is the node behind a Service. Its methods are safe for concurrent use.
type Backend interface {
	// ReadChanges reads this node's replica, and fails if that must not serve data.
	ReadChanges(request feed.Request) (*feed.Page, error)
	// GetFirstSlot returns the first slot after the replica's store, which may be a peer's copy, had caught up, or 0 until then.
	GetFirstSlot() state.Slot
	// GetUndecidedSlots returns the range of the disputes about effects that have ended without a majority. last is 0 if there is none.
	GetUndecidedSlots() (first, last state.Slot)
	// GetClusterID is empty until the node has joined a cluster.
	GetClusterID() string
	GetClusterTime() time.Duration
	GetActiveVersion() int
	// IsReady is false while the node starts, catches up, drains or is cut off.
	IsReady() bool
	GetClusterStore() *cluster.Store
	// GetRestore returns the state of the latest restore, or nil.
	GetRestore() *adminv1.Restore
}

// Service is safe for concurrent use.
type Service struct {
	host                                            *host.Host
	backend                                         Backend
	readSemaphore, watchSemaphore, archiveSemaphore chan struct{}
}

// NewService returns the Service of a node, which runs at most watchCount watches for clients.
func NewService(h *host.Host, backend Backend, watchCount int) *Service {
	return &Service{
		host: h, backend: backend, readSemaphore: make(chan struct{}, maxReadCount),
		watchSemaphore: make(chan struct{}, watchCount), archiveSemaphore: make(chan struct{}, archiveWatchCount),
	}
}

func (s *Service) getRegion() int { return s.host.Layout.GetRegion(s.host.Self) }
