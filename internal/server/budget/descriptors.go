package budget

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

// Descriptors divides the process's limit on open files, so that no number
// of connections makes a storage operation fail.
type Descriptors struct {
	TableCount     int // Open tables and row files of the store.
	HandshakeCount int // Accepted peer connections that are not yet identified.
	RotationCount  int // Frame connections to each peer in another region.
	ClientCount    int // Connections to client_address and http_address together.
}

// GetDescriptorLimit returns the soft limit, which the Go runtime has raised to the hard one.
func GetDescriptorLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	return int(min(limit.Cur, 1<<30)), nil
}

// SplitDescriptors assumes that no peer has a higher limit, because each
// chooses the number of connections that it dials. Only RotationCount and ClientCount depend on
// layout.GroupCount. With an error, the sum of the shares exceeds limit.
func SplitDescriptors(limit int, layout topology.Layout) (Descriptors, error) {
	rotationEndCount := 2 * (layout.NodeCount() - layout.GroupCount)
	budget := Descriptors{
		TableCount:     min(max(limit/8, storage.MinOpenTableCount), storage.DefaultOpenTableCount),
		HandshakeCount: min(max(limit/32, 8), transport.DefaultMaxHandshakeCount),
		RotationCount:  min(max(limit/4/max(rotationEndCount, 1), 2), transport.DefaultMaxConnectionCount),
	}
	reservedCount := fixedDescriptorCount + budget.TableCount + budget.HandshakeCount + storage.GetSnapshotFileCount(budget.TableCount, layout.RegionCount-1) +
		peerDescriptorCount*(layout.NodeCount()-1) + (budget.RotationCount-1)*rotationEndCount
	if budget.ClientCount = max(limit-reservedCount, minClientCount); reservedCount+minClientCount > limit {
		return budget, fmt.Errorf("the limit on open files is %d, but storage and %d peers need %d and clients at least %d; "+
			"raise it with `ulimit -n` or LimitNOFILE", limit, layout.NodeCount()-1, reservedCount, minClientCount)
	}
	return budget, nil
}
