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

func TestSlowDisksOfAMinorityDelayNoOne(t *testing.T) {
	t.Parallel()
	for name, latencies := range map[string][]time.Duration{ // In milliseconds, by region.
		"one slow":              {100},
		"one very slow":         {500},
		"two slow":              {300, 100},
		"one slow of five busy": {60, 15, 15, 15, 15},
		"two slow of five busy": {300, 40, 15, 15, 15},
	} {
		for _, isHot := range []bool{false, true} {
			t.Run(name+map[bool]string{true: ", hot accounts"}[isHot], func(t *testing.T) {
				runWorldScript(t, 2, func(s *script) {
					s.profile.CompactionRate = 0 // A server keeps records for hours.
					drawTrade := s.drawTrade
					if isHot {
						drawTrade = s.newHotTrades(2)
					}
					trades := s.startLoad(s.hosts, 1500, 4*time.Second, func() txn.Request { return s.drawTradeOrRead(drawTrade) })
					s.runFor(300 * millisecond)
					for region, latency := range latencies {
						s.getHost(region, 0).disk.extraLatency = latency * millisecond
					}
					s.requireWithin(contractRatio, trades.summarizeCalls())
					for _, h := range s.hosts {
						h.disk.extraLatency = 0
					}
				})
			})
		}
	}
}
