//go:build unix

package transport

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/topology"
)

// BenchmarkTick measures how long Poll and Submit occupy their caller, on one of 30 nodes with TLS. In each
// iteration it exchanges one frame with each node of its region and group, whose own work is not timed.
func BenchmarkTick(b *testing.B) {
	for _, tickKiB := range []int{9, 72, 144, 216, 432, 864} {
		b.Run(fmt.Sprint(tickKiB, "KiB"), func(b *testing.B) { runTicks(b, tickKiB<<10) })
	}
}

func runTicks(b *testing.B, tickBytes int) {
	cluster := newTestCluster(b, 5, 6)
	cluster.addCredentials()
	var receivedCount atomic.Int64
	var peers []*Transport
	for index := range cluster.configs {
		config := &cluster.configs[index]
		config.HandleFrame = func(topology.NodeID, []byte) { receivedCount.Add(1) }
		if index > 0 && (config.Layout.GetRegion(config.Self) == 0 || config.Layout.GetGroup(config.Self) == 0) {
			peers = append(peers, cluster.startNode(index))
			peers[len(peers)-1].SetManualPolling(true)
		}
	}
	node := cluster.startNode(0)
	node.SetManualPolling(true)
	data := newIncompressibleData(tickBytes / len(peers))
	defer runtime.KeepAlive(make([]byte, 256<<20)) // With a heap far below a server's, the collector would run all the time.
	var readTime, writeTime, cpuTime time.Duration
	for b.Loop() {
		for _, peer := range peers {
			peer.Send(0, data, false)
		}
		hrtimer.SleepInSystemCall(500 * time.Microsecond) // Idle threads park, as between ticks.
		initialCPU, start := getCPUTime(b), time.Now()
		node.Poll()
		readTime += time.Since(start)
		hrtimer.SleepInSystemCall(200 * time.Microsecond) // The steps of the roles.
		start = time.Now()
		for _, peer := range peers {
			node.Submit(peer.config.Self, data, false)
		}
		writeTime += time.Since(start)
		hrtimer.SleepInSystemCall(200*time.Microsecond + time.Duration(tickBytes)) // The sender's goroutine finishes.
		cpuTime += getCPUTime(b) - initialCPU
		for receivedCount.Load() < int64(2*len(peers)) {
			for _, peer := range peers {
				peer.Poll()
			}
			if receivedCount.Load() < int64(2*len(peers)) { // A connection is still being dialed.
				node.Poll()
			}
		}
		receivedCount.Store(0)
	}
	megabytes := float64(b.N*tickBytes) / 1e6
	b.ReportMetric(float64(readTime.Microseconds())/megabytes, "read-µs/MB")
	b.ReportMetric(float64(writeTime.Microseconds())/megabytes, "write-µs/MB")
	b.ReportMetric(float64(cpuTime.Microseconds())/megabytes, "cpu-µs/MB")
}
