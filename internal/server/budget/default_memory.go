package budget

import (
	"net"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/topology"
)

// GetContainerBytes returns the memory limit of the process's cgroup at the first call, or 0 unless it has one of its own below the machine's
// memory. Neither that memory nor only a parent's limit is a basis for a default, because any number of containers can share them.
var GetContainerBytes = sync.OnceValue(func() uint64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	ownLimit := readOwnLimit(process)
	limit, err := memlimit.FromCgroup() // The lowest of the cgroup and its ancestors.
	if machineBytes, _ := memlimit.FromSystem(); err != nil || ownLimit == 0 || ownLimit >= machineBytes {
		return 0
	}
	return limit
})

// GetDefaultMiB returns the memory budget of a node whose cluster file has none. A node that has a container to
// itself takes two thirds of containerBytes, and leaves the rest to the page cache.
func GetDefaultMiB(cluster *config.Cluster, self topology.NodeID, containerBytes uint64) int {
	getHost := func(node config.Node) string {
		host, _, _ := net.SplitHostPort(node.PeerAddress) // The file is validated.
		return host
	}
	if cluster.RequireLoopback() == nil {
		return config.DefaultMemoryBudgetMiB
	}
	for id, node := range cluster.Nodes {
		if topology.NodeID(id) != self && getHost(node) == getHost(cluster.Nodes[self]) {
			return config.DefaultMemoryBudgetMiB
		}
	}
	return max(int(containerBytes>>20*2/3), config.DefaultMemoryBudgetMiB)
}
