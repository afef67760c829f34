package simulation

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// fullSizeScenario describes scenarios/cluster/full_size.toml on shared servers, or a variation.
type fullSizeScenario struct {
	GroupCount int
	// Rate is that of all trades per second. It includes HotRate, of which PairShare are between the two hot accounts.
	Rate, HotRate, PairShare float64
	// UnrelatedShare of the other trades are between accounts that no other trade uses.
	UnrelatedShare float64
	ReadShare      float64 // Strict reads, per request.
	// Scale makes a run cheaper. It divides the rates, the number of accounts and the queues, and multiplies the cost of each
	// attempt, report and byte, which about preserves the conflicts and the utilizations. See getHotRates for an exception.
	Scale float64
	// The load lasts for RampTime, in which its rate rises from a third, and then for Duration.
	RampTime, Duration time.Duration

	LocalDelay  time.Duration // One way.
	StolenShare float64       // The median over the servers.
	PauseRate   float64       // Pauses of random servers per second, each for pauseDuration.
	// PausesEvaluators pauses the server that is the evaluator of a region, in one region after another.
	PausesEvaluators bool
	// CostFactors multiplies measuredCosts, by role.
	CostFactors [protocol.RoleCount]float64
}

const pauseDuration = 300 * millisecond

func newFullSizeScenario() fullSizeScenario {
	return fullSizeScenario{
		GroupCount: 22, Rate: 180_000, HotRate: 9000, PairShare: 0.11, ReadShare: 0.05, Scale: 4, RampTime: 500 * millisecond, Duration: 3 * time.Second,
		LocalDelay: 1100 * microsecond, StolenShare: 0.055, CostFactors: [...]float64{1, 1, 1, 1, 1},
	}
}

// getHotRates returns the simulated trades per second with any hot account, and between the two. Each of the latter
// is a hop in series, which Scale does not lengthen, so they keep their rate as far as that of an account permits.
func (f *fullSizeScenario) getHotRates() (hotRate, pairRate float64) {
	const maxPairShare = 0.8 // Of the trades of one hot account.
	accountRate := f.HotRate * (1 + f.PairShare) / 2 / f.Scale
	pairRate = max(min(f.HotRate*f.PairShare, maxPairShare*accountRate), f.HotRate*f.PairShare/f.Scale)
	return 2*accountRate - pairRate, pairRate
}

func (f *fullSizeScenario) newProfile() profile {
	world := newWorldProfile(f.GroupCount)
	world.Settings, world.ServerCosts = defaultSettings, new(measuredCosts)
	world.HandoverDelay = 100 * microsecond
	world.Settings.QueueBytes = 288 << 20 // That of memory_budget_mib = 2048.
	tuning := &world.Settings.Tuning
	for _, count := range []*int{&world.Settings.QueueBytes, &tuning.Coordinator.BaseWindow, &tuning.Execution.StepAttempts, &tuning.Execution.ForkAttempts} {
		*count = int(float64(*count) / f.Scale)
	}
	for role, factor := range f.CostFactors {
		for kind, cost := range measuredCosts[role] {
			if workKind(kind) >= kilobyteWork {
				cost = scaleDuration(cost, f.Scale)
			}
			world.ServerCosts[role][kind] = scaleDuration(cost, factor)
		}
	}
	for region := range world.Layout.RegionCount {
		world.Delays[region][region] = f.LocalDelay
	}
	return world
}

// requestClass tells the requests whose latencies a fullSizeLoad keeps apart.
type requestClass uint8

const (
	ordinaryTrade requestClass = iota
	hotTrade
	unrelatedTrade
	strictRead
)

var tradeClasses = []requestClass{ordinaryTrade, hotTrade, unrelatedTrade}

// requestSample is the outcome of a request.
type requestSample struct {
	arrivalTime time.Duration // Since the end of the ramp.
	class       requestClass
	isRetried   bool    // A call was refused or failed.
	ratio       float64 // In the unit of contractRatio. It is infinite without a result.
	latency     time.Duration
	trace       txn.Trace
}

// fullSizeLoad runs a fullSizeScenario.
type fullSizeLoad struct {
	*script
	fullSizeScenario
	startTime, endTime time.Duration // The ramp ends at startTime.
	hotAccounts        [2]string
	clients            []*exchangeClient
	samples            []requestSample // By arrival.
	pendingIndexes     map[*trade]int  // In samples.
}

// startFullSizeLoad warms the cluster up, and returns at the end of the ramp.
func (s *script) startFullSizeLoad(scenario fullSizeScenario) *fullSizeLoad {
	l := &fullSizeLoad{script: s, fullSizeScenario: scenario, pendingIndexes: map[*trade]int{}}
	l.startTime = s.now + time.Second + l.RampTime
	l.endTime = l.startTime + l.Duration
	l.hotAccounts = [...]string{s.drawAccount(0), s.drawAccount(1)}
	for _, h := range s.hosts {
		s.shareMachine(h, l.StolenShare, l.endTime+clientTimeout)
	}
	s.startLoad(s.hosts, 100, time.Second, s.drawTrade)
	s.runFor(time.Second)
	for region := range s.layout.RegionCount {
		l.startClient(region)
	}
	s.runFor(l.RampTime)
	for at := time.Duration(0); l.PauseRate > 0 && at < l.Duration; at += time.Duration(float64(time.Second) / l.PauseRate) {
		s.scheduleEvent(at, func() { drawElement(s.scheduler, s.hosts...).process.pausedUntil = s.now + pauseDuration })
	}
	for index := 0; l.PausesEvaluators && time.Duration(index+1)*pauseDuration <= l.Duration; index++ {
		s.scheduleEvent(time.Duration(index)*pauseDuration, func() {
			region := index % s.layout.RegionCount
			s.getHost(region, s.getHost(region, 0).process.view.EvaluatorGroup).process.pausedUntil = s.now + pauseDuration
		})
	}
	return l
}

func (l *fullSizeLoad) startClient(region int) {
	rate := l.Rate / l.Scale / (1 - l.ReadShare) / topology.MaxRegionCount
	c := l.newExchangeClient(region, rate)
	l.clients, c.allowedWait = append(l.clients, c), 4*l.LocalDelay+4*millisecond // Twice the usual time until a stamp.
	farthest := slices.Max(worldRoundTrips[region][:]) * millisecond
	c.onResult = func(answered *trade, reply *txn.Reply) {
		sample := &l.samples[l.pendingIndexes[answered]]
		sample.latency, sample.trace = l.now-answered.arrivalTime, reply.Trace
		sample.ratio = float64(sample.latency) / float64(farthest)
		sample.isRetried = answered.attemptCount > 1
		delete(l.pendingIndexes, answered)
	}
	var sendNext func()
	sendNext = func() {
		started := &trade{arrivalTime: l.now}
		content, class := l.drawRequest()
		l.pendingIndexes[started] = len(l.samples)
		l.samples = append(l.samples, requestSample{arrivalTime: l.now - l.startTime, class: class, ratio: math.Inf(1)})
		c.startTrade(started, l.drawNodeIndex(c), func() txn.Request { return content })
		rampShare := 1 - 2*float64(max(l.startTime-l.now, 0))/float64(3*max(l.RampTime, 1))
		if delay := l.drawExponential(time.Duration(float64(time.Second) / (rate * rampShare))); l.now+delay < l.endTime {
			l.scheduleEvent(delay, sendNext)
		}
	}
	sendNext()
}

// drawNodeIndex seldom selects a slow node, whose mean delays package client would find too long.
func (l *fullSizeLoad) drawNodeIndex(c *exchangeClient) int {
	const slowNodeWeight = 0.15
	for {
		if index := l.IntN(len(c.nodes)); !isSlow(c.nodes[index]) || l.drawBool(slowNodeWeight) {
			return index
		}
	}
}

// isSlow reports whether h is down, or not healthy in its own view.
func isSlow(h *host) bool {
	return h.process == nil || len(h.process.view.Health) == 0 || h.process.view.Health[h.id] != wire.Healthy
}

// drawZipfAccount returns one of a million accounts, with exponent 0.7.
func (l *fullSizeLoad) drawZipfAccount() string {
	const power, first = 0.3, 0.8123 // first is 0.5 to that power.
	last := math.Pow(1e6/l.Scale, power)
	return "{z" + strconv.Itoa(int(0.5+math.Pow(first+(last-first)*l.Float64(), 1/power))) + "}/balance"
}

func (l *fullSizeLoad) drawUniqueKey() string {
	return "{r" + strconv.FormatUint(l.Uint64(), 36) + "}/0"
}

func (l *fullSizeLoad) drawRequest() (content txn.Request, class requestClass) {
	keys := append(make([]string, 0, 5), l.drawZipfAccount(), l.drawZipfAccount())
	hotRate, pairRate := l.getHotRates()
	if first := l.IntN(2); l.drawBool(hotRate * l.Scale / l.Rate) {
		if keys[0], class = l.hotAccounts[first], hotTrade; l.drawBool(pairRate / hotRate) {
			keys[1] = l.hotAccounts[1-first]
		} else if l.drawBool(0.5) { // The first key selects the home group.
			keys[0], keys[1] = keys[1], keys[0]
		}
	} else if l.drawBool(l.UnrelatedShare) {
		keys[0], keys[1], class = l.drawUniqueKey(), l.drawUniqueKey(), unrelatedTrade
	}
	if keys = slices.Compact(keys); l.drawBool(l.ReadShare) {
		for _, key := range keys {
			content.Operations = append(content.Operations, txn.Operation{Kind: txn.Get, Key: key})
		}
		return content, strictRead
	}
	for range drawElement(l.scheduler, 0, 0, 0, 0, 1, 1, 1, 2, 2, 3) {
		keys = append(keys, l.drawUniqueKey()) // A receipt.
	}
	return newTransfer(keys...), class
}

// waitForResults runs until every request has its result, or for clientTimeout after the load.
func (l *fullSizeLoad) waitForResults() {
	l.runFor(max(l.endTime-l.now, 0))
	l.runUntil(clientTimeout, func() bool { return len(l.pendingIndexes) == 0 })
}

// countRefusals includes the errors that a retry followed.
func (l *fullSizeLoad) countRefusals() (count int) {
	for _, c := range l.clients {
		count += c.refusalCount
	}
	return count
}

// sampleList is sorted by ratio.
type sampleList []requestSample

// selectSamples returns those of classes that arrive in [startTime, endTime), counted from the end of the ramp.
func (l *fullSizeLoad) selectSamples(startTime, endTime time.Duration, classes ...requestClass) (selected sampleList) {
	for _, sample := range l.samples {
		if sample.arrivalTime >= startTime && sample.arrivalTime < endTime && slices.Contains(classes, sample.class) {
			selected = append(selected, sample)
		}
	}
	slices.SortFunc(selected, func(a, b requestSample) int { return cmp.Compare(a.ratio, b.ratio) })
	return selected
}

func (l *fullSizeLoad) selectClasses(classes ...requestClass) sampleList {
	return l.selectSamples(0, l.Duration, classes...)
}

func (s sampleList) getQuantile(quantile float64) float64 {
	if len(s) == 0 {
		return 0
	}
	return s[min(int(quantile*float64(len(s))), len(s)-1)].ratio
}

// countRefused returns the number of samples whose first call had no result.
func (s sampleList) countRefused() (count int) {
	for _, sample := range s {
		if sample.isRetried || math.IsInf(sample.ratio, 1) {
			count++
		}
	}
	return count
}

// countResults returns the number of samples with a result, which are the first.
func (s sampleList) countResults() int {
	return sort.Search(len(s), func(i int) bool { return math.IsInf(s[i].ratio, 1) })
}

func (s sampleList) formatQuantiles() string {
	return fmt.Sprintf("p50 %.2f  p99 %.2f  p99.99 %.2f  max %.2f  refused %d, no result %d of %d",
		s.getQuantile(0.5), s.getQuantile(0.99), s.getQuantile(0.9999), s.getQuantile(1), s.countRefused(), len(s)-s.countResults(), len(s))
}
