//go:build unix

package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/topology"
)

// meshOptions describes five nodes, one per region, that each send one frame per
// millisecond to every other.
type meshOptions struct {
	isEmulated bool // With a round trip of 190 ms on every link.
	lossRate   float64
	frameBytes int
	redundancy Redundancy
	useTLS     bool
}

// BenchmarkMesh compares the responses to packet loss. One iteration is one
// second, so run it with a count such as -benchtime=20x.
func BenchmarkMesh(b *testing.B) {
	b.Run("direct", func(b *testing.B) { runMesh(b, meshOptions{frameBytes: 1000}) })
	b.Run("direct-tls", func(b *testing.B) { runMesh(b, meshOptions{frameBytes: 1000, useTLS: true}) })
	b.Run("no-loss", func(b *testing.B) { runMesh(b, meshOptions{isEmulated: true, frameBytes: 1000}) })
	for _, frameBytes := range []int{1000, 4000} {
		for _, redundancy := range []Redundancy{{1, 1}, {2, 2}, {1, 64}, {2, 16}, {3, 16}, {2, 64}, {3, 64}} {
			name := fmt.Sprintf("%dB-%d-of-%d", frameBytes, redundancy.CopyCount, redundancy.MaxConnectionCount)
			b.Run(name, func(b *testing.B) {
				runMesh(b, meshOptions{isEmulated: true, lossRate: 0.001, frameBytes: frameBytes, redundancy: redundancy})
			})
		}
	}
}

func runMesh(b *testing.B, options meshOptions) {
	const nodeCount, warmUpDuration, lateThreshold = 5, 5 * time.Second, 20 * time.Millisecond
	cluster := newTestCluster(b, nodeCount, 1)
	var settings emulation.Settings
	if options.isEmulated {
		settings = newUniformSettings(190*time.Millisecond, options.lossRate)
		cluster.addEmulators(settings)
	}
	if options.useTLS {
		cluster.addCredentials()
	}
	var timelyCount atomic.Int64
	for index := range cluster.configs {
		cluster.configs[index].Redundancy = options.redundancy
		cluster.configs[index].HandleFrame = func(_ topology.NodeID, data []byte) {
			sentAt := time.Duration(binary.LittleEndian.Uint64(data))
			if sentAt != 0 && hrtimer.Now()-sentAt <= settings.Network.GetDelay(0, 1)+lateThreshold {
				timelyCount.Add(1)
			}
		}
	}
	transports := cluster.startNodes()
	var isMeasured atomic.Bool
	var sentCount atomic.Int64
	ctx, stop := context.WithCancel(b.Context())
	var nodes sync.WaitGroup
	for from, transport := range transports {
		alarm, err := hrtimer.NewAlarm()
		require.NoError(b, err)
		context.AfterFunc(ctx, alarm.Close)
		transport.SetManualPolling(true)
		alarm.Reset(0)
		nodes.Go(func() {
			for alarm.Wait() {
				alarm.Reset(time.Millisecond - hrtimer.Now()%time.Millisecond)
				transport.Poll()
				data := newIncompressibleData(options.frameBytes)
				if isMeasured.Load() {
					binary.LittleEndian.PutUint64(data, uint64(hrtimer.Now()))
					sentCount.Add(nodeCount - 1)
				}
				for offset := 1; offset < nodeCount; offset++ {
					transport.Send(topology.NodeID((from+offset)%nodeCount), data, false)
				}
			}
		})
	}
	time.Sleep(warmUpDuration)
	initialCPU, initialStats := getCPUTime(b), transports[0].GetStats()
	isMeasured.Store(true)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	isMeasured.Store(false)
	cpuTime, stats := getCPUTime(b)-initialCPU, transports[0].GetStats()
	time.Sleep(time.Second)
	stop()
	nodes.Wait()
	frameCount := float64(sentCount.Load())
	b.ReportMetric(1e4*(1-float64(timelyCount.Load())/frameCount), "late/10k")
	b.ReportMetric(float64(cpuTime.Microseconds())/frameCount, "cpu-µs/frame")
	b.ReportMetric(float64(stats.SentBytes-initialStats.SentBytes)*nodeCount/frameCount, "bytes/frame")
	b.ReportMetric(float64(stats.ConnectionCount)/(2*(nodeCount-1)), "connections/link")
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
