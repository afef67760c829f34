package simulation

import (
	"testing"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// drawTradeOrRead returns a trade or, one time in ten, a read of its accounts.
func (s *script) drawTradeOrRead(drawTrade func() txn.Request) txn.Request {
	request := drawTrade()
	if s.drawBool(0.1) {
		return newRead(request, nil)
	}
	return request
}

// checkSlowDisks adds latencies, by region, to the disks of group 0 under a load with hot accounts.
func checkSlowDisks(t *testing.T, maxRatio float64, latencies ...time.Duration) {
	runWorldScript(t, 2, func(s *script) {
		drawTrade := s.newHotTrades(2)
		calls := s.startLoad(s.hosts, 1500, 3*time.Second, func() txn.Request { return s.drawTradeOrRead(drawTrade) })
		s.runFor(300 * millisecond)
		for region, latency := range latencies {
			s.getHost(region, 0).disk.extraLatency = latency
		}
		s.requireWithin(maxRatio, calls.summarizeCalls())
		for _, h := range s.hosts {
			h.disk.extraLatency = 0
		}
	})
}

func TestSlowDiskDelaysNoOne(t *testing.T) { checkSlowDisks(t, 1.75, 500*millisecond) }

// The group has no fast quorum.
func TestTwoSlowDisksKeepTheContract(t *testing.T) {
	checkSlowDisks(t, contractRatio, 300*millisecond, 100*millisecond)
}

// The other three disks take 15 ms on average, and every decision needs two syncs of each.
func TestTwoSlowDisksAmongBusyOnesCauseNoRefusal(t *testing.T) {
	const busy = 15 * millisecond
	checkSlowDisks(t, 3.5, 300*millisecond, 40*millisecond, busy, busy, busy)
}
