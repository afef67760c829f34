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
		for i := range request.Operations {
			request.Operations[i] = txn.Operation{Kind: txn.Get, Key: request.Operations[i].Key}
		}
	}
	return request
}

// checkSlowDisks adds latencies, by region, to the disks of group 0 under a load with hot accounts.
// Reads start after readDelay: one whose result regions all slow down at once needs a second attempt.
func checkSlowDisks(t *testing.T, maxRatio float64, readDelay time.Duration, latencies ...time.Duration) {
	runWorldScript(t, 2, func(s *script) {
		drawTrade, readTime := s.newHotTrades(2), s.now+readDelay
		calls := s.startLoad(s.hosts, 1500, 3*time.Second, func() txn.Request {
			if s.now < readTime {
				return drawTrade()
			}
			return s.drawTradeOrRead(drawTrade)
		})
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

func TestSlowDiskDelaysNoOne(t *testing.T) { checkSlowDisks(t, 1.75, 0, 500*millisecond) }

// The group has no fast quorum.
func TestTwoSlowDisksKeepTheContract(t *testing.T) {
	checkSlowDisks(t, contractRatio, time.Second, 300*millisecond, 100*millisecond)
}

// The other three disks take 15 ms on average, and every decision needs two syncs of each.
func TestTwoSlowDisksAmongBusyOnesCauseNoRefusal(t *testing.T) {
	const busy = 15 * millisecond
	checkSlowDisks(t, 3.5, time.Second, 300*millisecond, 40*millisecond, busy, busy, busy)
}
