package disk

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ReserveFileName = "RESERVE"
	// The reserve has 1/reserveFraction of the disk, within these bounds. Its largest
	// user is a new Pebble manifest, which needs about 200 bytes per table.
	reserveFraction                  = 4096
	minReserveBytes, maxReserveBytes = 1 << 20, 32 << 20
	reserveStepCount                 = 256
	// FormatTablePrefix begins the name of the table that gives a new store its format version.
	FormatTablePrefix = "format-"
)

// metadataFilePrefixes begin the names of the files that a start, a quarantine or DiscardStore writes.
var metadataFilePrefixes = []string{"MANIFEST-", "temporary.", IdentityFileName, InventoryFileName, ScrubFileName, ClusterStateFileName, DiscardedFileName, DisputeFileName, FormatTablePrefix}

// spaceReserve is a file of preallocated blocks, with which a node on a full disk can start and free
// space. Only directory operations and metadata files use it, and they release about as much again.
type spaceReserve struct {
	path      string // Empty if there is no reserve.
	byteCount int64
	isPartial atomic.Bool
	// mutex is held exclusively while the blocks are released, so that no other write takes them.
	mutex sync.RWMutex
}

func (g *FS) isMetadataFile(path string) bool {
	return slices.ContainsFunc(metadataFilePrefixes, func(prefix string) bool { return strings.HasPrefix(g.PathBase(path), prefix) })
}

// CreateReserve must precede all concurrent use of g.
func (g *FS) CreateReserve(directory string) {
	g.reserve.path = g.PathJoin(directory, ReserveFileName)
	g.reserve.byteCount = min(max(g.MeasureSpace(directory).TotalBytes/reserveFraction, minReserveBytes), maxReserveBytes)
	g.allocateReserve()
}

// allocateReserve allocates as much of the reserve as fits. A file system that cannot preallocate has none.
func (g *FS) allocateReserve() {
	file, err := g.FS.OpenReadWrite(g.reserve.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		// A failed call may allocate nothing.
		for step, stepBytes := int64(0), g.reserve.byteCount/reserveStepCount; step < reserveStepCount && err == nil; step++ {
			err = file.Preallocate(step*stepBytes, stepBytes)
		}
		_ = file.Close() // The file has no data.
	}
	g.reserve.isPartial.Store(IsDiskFull(err))
}

// RefillReserve follows each operation that may free blocks, because a write that waits for space, or another program, would take them.
func (g *FS) RefillReserve() {
	if g.reserve.isPartial.Load() {
		g.reserve.mutex.Lock()
		defer g.reserve.mutex.Unlock()
		g.allocateReserve()
	}
}

// attemptWrite runs operation, and if the disk is full and mayUseReserve is set, again with the reserve's space.
func (g *FS) attemptWrite(mayUseReserve bool, operation func() error) error {
	g.reserve.mutex.RLock()
	err := operation()
	g.reserve.mutex.RUnlock()
	if !IsDiskFull(err) || !mayUseReserve || g.reserve.path == "" {
		return err
	}
	g.reserve.mutex.Lock()
	defer g.reserve.mutex.Unlock()
	defer g.allocateReserve()
	_ = g.FS.Remove(g.reserve.path) // Without it, operation fails again.
	return operation()
}
