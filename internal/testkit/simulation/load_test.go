package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// contractRatio is the latency limit, in round trips to the client's farthest region.
const contractRatio = 2.5

// worldRoundTrips holds the milliseconds between us-east, us-west, eu, sa and ap.
var worldRoundTrips = [topology.MaxRegionCount][topology.MaxRegionCount]time.Duration{
	{0, 70, 80, 120, 150},
	{70, 0, 130, 170, 100},
	{80, 130, 0, 180, 190},
	{120, 170, 180, 0, 190},
	{150, 100, 190, 190, 0},
}

// newWorldProfile has the links of the benchmark scenarios and the tick of a busy server.
// Attempts cost far more than a server's, so that a few thousand per second saturate a role.
func newWorldProfile(groupCount int) profile {
	world := newCalmProfile(topology.MaxRegionCount, groupCount)
	world.FlushDelay, world.AttemptCost, world.CachedReadRate = millisecond, 200*microsecond, 1
	world.CompactionRate = 0                          // A server keeps records for hours, so a replica that lags needs no snapshot.
	world.Settings.Tuning.Execution.StepAttempts = 16 // A step takes as long as a server's.
	for from, roundTrips := range worldRoundTrips {
		for to, roundTrip := range roundTrips {
			world.Delays[from][to] = max(roundTrip*millisecond/2, 250*microsecond)
		}
	}
	return world
}

// load is an open loop of calls, none of which is retried.
type load struct {
	*script
	calls   []*call
	endTime time.Duration
}

// startLoad sends rate calls per second for duration, each through one of coordinators.
func (s *script) startLoad(coordinators []*host, rate float64, duration time.Duration, newContent func() txn.Request) *load {
	l := &load{script: s, endTime: s.now + duration}
	var sendNext func()
	sendNext = func() {
		if s.now < l.endTime {
			h := drawElement(s.scheduler, coordinators...)
			l.calls = append(l.calls, s.sendCall(h, &call{request: s.newRequest(newContent(), h)}))
			s.scheduleEvent(s.drawExponential(time.Duration(float64(time.Second)/rate)), sendNext)
		}
	}
	sendNext()
	return l
}

// warmUp gives the nodes their delay estimates and the heartbeat period of a loaded cluster.
func (s *script) warmUp() {
	s.startLoad(s.hosts, 100, 2*time.Second, s.drawTrade)
	s.runFor(2 * time.Second)
}

// drawAccount returns the key of an account of group that no other call is likely to use.
func (s *script) drawAccount(group int) string {
	for {
		if key := fmt.Sprintf("{u%d}/balance", s.Uint32()); s.layout.GetKeyGroup(key) == group {
			return key
		}
	}
}

func newTransfer(keys ...string) (transfer txn.Request) {
	for _, key := range keys {
		transfer.Operations = append(transfer.Operations, txn.Operation{Kind: txn.Add, Key: key, Delta: 1})
	}
	return transfer
}

func (s *script) drawTrade() txn.Request {
	return newTransfer(s.drawAccount(s.IntN(s.layout.GroupCount)), s.drawAccount(s.IntN(s.layout.GroupCount)))
}

// getRatio returns the latency of an answered call in the unit of contractRatio.
func (s *script) getRatio(answered *call) float64 {
	farthest := slices.Max(worldRoundTrips[s.layout.GetRegion(answered.process.id)][:]) * millisecond
	return float64(answered.replyTime-answered.request.invokeTime) / float64(farthest)
}

// loadSummary describes the calls of a load.
type loadSummary struct {
	ResultCount, ErrorCount, RestampedCount int
	MedianRatio, MaxRatio                   float64 // Of the calls with a result.
}

// summarizeCalls waits for the end of the load, and logs and returns its summary.
func (l *load) summarizeCalls() loadSummary { return l.summarizeInterval(0, l.endTime) }

// summarizeInterval is summarizeCalls for the calls that start in [startTime, endTime).
func (l *load) summarizeInterval(startTime, endTime time.Duration) (summary loadSummary) {
	l.t.Helper()
	l.runFor(max(l.endTime-l.now, 0))
	var ratios []float64
	var slowest *call
	for _, sent := range l.calls {
		switch reply := l.waitForReply(sent); {
		case sent.request.invokeTime < startTime || sent.request.invokeTime >= endTime:
		case reply.Err != nil:
			if summary.ErrorCount++; summary.ErrorCount == 1 {
				l.t.Logf("the first error is at %v: %v", sent.replyTime, reply.Err)
			}
		default:
			if slowest == nil || l.getRatio(sent) > l.getRatio(slowest) {
				slowest = sent
			}
			if ratios = append(ratios, l.getRatio(sent)); reply.Trace.AttemptCount > 1 {
				summary.RestampedCount++
			}
		}
	}
	require.NotEmpty(l.t, ratios, "limit exceeded: no call has a result")
	slices.Sort(ratios)
	summary.ResultCount, summary.MedianRatio, summary.MaxRatio = len(ratios), ratios[len(ratios)/2], ratios[len(ratios)-1]
	l.t.Logf("%d results, %d errors, %d restamped, median %.2f, maximum %.2f",
		summary.ResultCount, summary.ErrorCount, summary.RestampedCount, summary.MedianRatio, summary.MaxRatio)
	l.t.Logf("the slowest call started at %v on node %d, read-only %v: %+v", slowest.request.invokeTime, slowest.process.id, slowest.request.IsReadOnly(), slowest.reply.Trace)
	return summary
}

// requireWithin requires a result for every call, within maxRatio.
func (s *script) requireWithin(maxRatio float64, summary loadSummary) {
	s.t.Helper()
	require.Zero(s.t, summary.ErrorCount, "limit exceeded: refused or failed calls")
	require.LessOrEqual(s.t, summary.MaxRatio, maxRatio, "limit exceeded: latency")
}

// excludeHosts returns the hosts that are not in excluded.
func (s *script) excludeHosts(excluded ...*host) []*host {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return slices.Contains(excluded, h) })
}
