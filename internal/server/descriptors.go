package server

import (
	"fmt"
	"syscall"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/transport"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// fixedDescriptorCount covers the standard streams, listeners, pollers and
	// timers, and the files of the log, the records, flushes and compactions, and 4 row files.
	fixedDescriptorCount = 50
	// peerDescriptorCount covers frames, bulk frames and a stream in each direction.
	peerDescriptorCount = 6
	minClientCount      = 16
)

// descriptorBudget divides the process's limit on open files, so that no number
// of connections makes a storage operation fail.
type descriptorBudget struct {
	tableCount     int // Open tables and row files of the store.
	handshakeCount int // Accepted peer connections that are not yet identified.
	rotationCount  int // Frame connections to each peer in another region.
	clientCount    int // Connections to client_address and http_address together.
}

// getDescriptorLimit returns the soft limit, which the Go runtime has raised to the hard one.
func getDescriptorLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	return int(min(limit.Cur, 1<<30)), nil
}

// newDescriptorBudget assumes that no peer has a higher limit, because each
// chooses the number of connections that it dials.
func newDescriptorBudget(limit int, layout topology.Layout) (descriptorBudget, error) {
	rotationEndCount := 2 * (layout.NodeCount() - layout.GroupCount)
	budget := descriptorBudget{
		tableCount:     min(max(limit/8, storage.MinOpenTableCount), storage.DefaultOpenTableCount),
		handshakeCount: min(max(limit/32, 8), transport.DefaultMaxHandshakeCount),
		rotationCount:  min(max(limit/4/max(rotationEndCount, 1), 2), transport.DefaultMaxConnectionCount),
	}
	reservedCount := fixedDescriptorCount + budget.tableCount + budget.handshakeCount + storage.GetSnapshotFileCount(budget.tableCount, layout.RegionCount-1) +
		peerDescriptorCount*(layout.NodeCount()-1) + (budget.rotationCount-1)*rotationEndCount
	if budget.clientCount = limit - reservedCount; budget.clientCount < minClientCount {
		return budget, fmt.Errorf("the limit on open files is %d, but storage and %d peers need %d and clients at least %d; "+
			"raise it with `ulimit -n` or LimitNOFILE", limit, layout.NodeCount()-1, reservedCount, minClientCount)
	}
	return budget, nil
}
