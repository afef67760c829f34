package budget

import (
	"net"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/topology"
)

// GetContainerBytes returns the memory limit of the process's cgroup at the first call, or 0 unless it has one below the machine's
// memory. The machine's memory is no basis for a default, because any number of containers without a limit can share it.
var GetContainerBytes = sync.OnceValue(func() uint64 {
	limit, err := memlimit.FromCgroup()
	if machineBytes, _ := memlimit.FromSystem(); err != nil || limit >= machineBytes {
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
