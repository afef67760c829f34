package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

func TestCallsInFlightWhenADiskBecomesSlowKeepTheContract(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		latency time.Duration
		isHot   bool
	}{{100 * millisecond, false}, {100 * millisecond, true}, {500 * millisecond, false}} {
		t.Run(fmt.Sprint(test.latency, " isHot=", test.isHot), func(t *testing.T) {
			runWorldScript(t, 2, func(s *script) {
				drawTrade := s.drawTrade
				if test.isHot {
					drawTrade = s.newHotTrades(2)
				}
				calls := s.startLoad(s.hosts, 1500, 4*time.Second, func() txn.Request { return s.drawTradeOrRead(drawTrade) })
				s.runFor(300 * millisecond)
				s.hosts[0].disk.extraLatency = test.latency
				s.requireWithin(contractRatio, calls.summarizeCalls())
				s.hosts[0].disk.extraLatency = 0
			})
		})
	}
}

func TestReadsInFlightWhenTwoDisksBecomeSlowKeepTheContract(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		drawTrade := s.newHotTrades(2)
		calls := s.startLoad(s.hosts, 1500, 2*time.Second, func() txn.Request { return s.drawTradeOrRead(drawTrade) })
		s.runFor(300 * millisecond)
		slowHosts := []*host{s.getHost(0, 0), s.getHost(1, 0)}
		for _, h := range slowHosts {
			h.disk.extraLatency = 300 * millisecond
		}
		s.requireWithin(contractRatio, calls.summarizeCalls())
		for _, h := range slowHosts {
			h.disk.extraLatency = 0
		}
	})
}
