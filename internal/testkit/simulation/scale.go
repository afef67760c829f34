package simulation

import (
	"runtime"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// ScaleReport holds the means per node over one measured interval.
type ScaleReport struct {
	FramesPerSecond, BytesPerSecond float64 // Sent.
	PeerCount                       float64 // Distinct destinations.
	MaxFramesPerSecond              float64 // Of the busiest node.
	MaxPeerCount                    int
	// HeapBytes includes the simulated disk and the frames in flight.
	HeapBytes float64
	// TradeCount trades started in the interval, of which ResultCount got a result.
	TradeCount, ResultCount int
}

// scaleAccountCount is large enough that trades rarely conflict.
const scaleAccountCount = 10_000_000

// RunScale measures a fault-free cluster of five regions for duration, first
// idle and then with tradeRate trades per second and node. It reads the heap
// size of the process, so nothing else may run at the same time.
func RunScale(groupCount int, tradeRate float64, duration time.Duration) (idle, loaded ScaleReport, err error) {
	baseHeapBytes := getHeapBytes()
	scaleProfile := newCalmProfile(topology.MaxRegionCount, groupCount)
	if err := scaleProfile.Layout.Validate(); err != nil {
		return idle, loaded, err
	}
	c := newCluster(newScheduler(1), scaleProfile, Options{})
	err = c.catchFailure(func() {
		c.waitUntilReady()
		idle = c.measureTraffic(duration, baseHeapBytes)

		const warmup = 500 * millisecond
		measuredTime := c.now + warmup
		c.runTrades(time.Duration(float64(time.Second)/tradeRate/float64(len(c.hosts))), measuredTime+duration)
		c.runFor(warmup)
		loaded = c.measureTraffic(duration, baseHeapBytes)
		c.runFor(500 * millisecond)
		for _, sent := range c.recorder.requests {
			if sent.invokeTime >= measuredTime {
				loaded.TradeCount++
				if sent.result != nil {
					loaded.ResultCount++
				}
			}
		}
	})
	return idle, loaded, err
}

// runTrades starts trades among three random accounts until endTime.
func (c *cluster) runTrades(meanInterval, endTime time.Duration) {
	var trade txn.Request
	for _, delta := range []int64{-10, 9, 1} {
		trade.Operations = append(trade.Operations, txn.Operation{Kind: txn.Add, Key: getBalanceKey(c.IntN(scaleAccountCount)), Delta: delta})
	}
	h := drawElement(c.scheduler, c.hosts...)
	c.sendCall(h, &call{request: c.newRequest(trade, h)})
	if delay := c.drawExponential(meanInterval); c.now+delay < endTime {
		c.scheduleEvent(delay, func() { c.runTrades(meanInterval, endTime) })
	}
}

func (c *cluster) measureTraffic(duration time.Duration, baseHeapBytes uint64) ScaleReport {
	nodeCount := len(c.hosts)
	frameCounts, peerCounts := make([]int, nodeCount), make([]int, nodeCount)
	isLinkUsed := make([]bool, nodeCount*nodeCount)
	byteCount := 0
	c.network.observeFrame = func(from, to topology.NodeID, data []byte) {
		frameCounts[from]++
		byteCount += len(data)
		if link := int(from)*nodeCount + int(to); !isLinkUsed[link] {
			isLinkUsed[link] = true
			peerCounts[from]++
		}
	}
	c.runFor(duration)
	c.network.observeFrame = nil

	report := ScaleReport{
		BytesPerSecond: float64(byteCount) / duration.Seconds() / float64(nodeCount),
		HeapBytes:      (float64(getHeapBytes()) - float64(baseHeapBytes)) / float64(nodeCount),
	}
	for id := range nodeCount {
		frameRate := float64(frameCounts[id]) / duration.Seconds()
		report.FramesPerSecond += frameRate / float64(nodeCount)
		report.PeerCount += float64(peerCounts[id]) / float64(nodeCount)
		report.MaxFramesPerSecond = max(report.MaxFramesPerSecond, frameRate)
		report.MaxPeerCount = max(report.MaxPeerCount, peerCounts[id])
	}
	return report
}

func getHeapBytes() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}
