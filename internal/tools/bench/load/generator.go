// Package load sends a scenario's requests in an open loop and records a sample
// and a history entry for each.
package load

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

const (
	// maxStreamRate is the arrivals per second above which a region's load is
	// divided among several streams.
	maxStreamRate = 20_000
	// maxSenderRate is the arrivals per second, of all its streams, up to which one
	// goroutine sends them. It is then busy for about a third of the time.
	maxSenderRate = 45_000
	// minWakeInterval batches the arrivals of a sender, because waking it costs as
	// much as several trades. The delay counts as lateness.
	minWakeInterval = 500 * time.Microsecond
	// maxSleep bounds the time in which a sender notices the end of its context.
	maxSleep = 100 * time.Millisecond
	// maxTurnCount bounds the requests of one stream before the next has its turn.
	maxTurnCount = 64
	// A stream's ID is its generator's index, its region and its index in the
	// region, and a trade's ID is its stream's ID and a sequence number.
	maxStreamsPerRegion = 64
	tradeSequenceBits   = 32
	// The history takes about this much memory per request and per loaded key.
	historyBytesPerRequest = 240
	historyBytesPerKey     = 48
)

// Committer is the part of client.Client that the benchmark uses.
type Committer interface {
	CommitAsync(transaction *client.Txn, callback func(*client.Result, error))
}

// Config holds the parameters of a Generator.
type Config struct {
	Dataset *workload.Dataset
	Share   workload.Share
	// Fractions holds, by region, the fraction of its load to generate.
	Fractions []float64
	// Committers is indexed by region. It may have nil for a region whose
	// fraction is 0; otherwise that region serves reads after commits.
	Committers []Committer
	// EndpointGroups holds the replica group of each client address. It may be empty.
	EndpointGroups map[string]int
	Timeline       *Timeline
}

// Generator produces the load of one process.
//
// Each stream is an independent Poisson process with a sample store of its
// own, and one goroutine sends the arrivals of a few. They share only the
// inventory, which has a lock per account, and the history recorder.
// A request that is late is sent at once and keeps
// its scheduled arrival, so a stall of the generator adds to the latencies.
type Generator struct {
	Config
	inventory *workload.Inventory
	pauses    []scenario.ClientPauses // By region.
	streams   []*stream
	senders   [][]*stream   // The streams of each goroutine.
	start     time.Duration // Time 0 of the scenario on the timeline.
	peakRate  float64
	calls     sync.Pool
	inFlight  sync.WaitGroup
}

// stream is one Poisson process. Only samples and counts are accessed by other goroutines.
type stream struct {
	generator *Generator
	region    int
	nextID    uint64
	arrivals  *workload.Arrivals
	chooser   *workload.Chooser
	random    *rand.Rand
	peers     []int // The other regions that have a committer.
	readKeys  []workload.Key
	samples   *sampleStore
	next      workload.Arrival
	sendTime  time.Duration // Of next, or scenario.Never after the last arrival.

	completedCount, failedCount atomic.Int64
}

// NewGenerator allocates the inventory and the storage for all samples and their history.
func NewGenerator(config Config) *Generator {
	g := &Generator{Config: config, inventory: workload.NewInventory(config.Dataset, config.Share), pauses: config.Dataset.Scenario.ListClientPauses()}
	g.calls.New = func() any { return newCall() }
	expectedCount, senderRate := 0.0, math.Inf(1)
	for region, fraction := range config.Fractions {
		count, peakRate := workload.NewArrivals(config.Dataset, region, fraction, 0).GetExpectedLoad()
		g.peakRate += peakRate
		count *= 1 + config.Dataset.Scenario.Load.ReadAfterCommitFraction
		expectedCount += count
		streamCount := min(int(math.Ceil(peakRate/maxStreamRate)), maxStreamsPerRegion)
		for index := range streamCount {
			id := uint64((config.Share.Index*len(config.Fractions)+region)*maxStreamsPerRegion + index)
			s := &stream{
				generator: g, region: region, nextID: id << tradeSequenceBits,
				arrivals: workload.NewArrivals(config.Dataset, region, fraction/float64(streamCount), id),
				chooser:  workload.NewChooser(config.Dataset, g.inventory, id),
				random:   rand.New(rand.NewPCG(config.Dataset.Seed, ^id)),
				samples:  newSampleStore(count / float64(streamCount)),
			}
			for peer, committer := range config.Committers {
				if peer != region && committer != nil {
					s.peers = append(s.peers, peer)
				}
			}
			s.drawArrival()
			g.streams = append(g.streams, s)
			streamRate := peakRate / float64(streamCount)
			if senderRate += streamRate; senderRate > maxSenderRate {
				g.senders, senderRate = append(g.senders, nil), streamRate
			}
			g.senders[len(g.senders)-1] = append(g.senders[len(g.senders)-1], s)
		}
	}
	data := &config.Dataset.Scenario.Data
	config.Timeline.Recorder.Reserve(int(expectedCount)*historyBytesPerRequest + (data.AccountCount+data.ItemCount)*historyBytesPerKey)
	return g
}

// Run generates the warm-up before start and the scenario's load after it. It
// returns when every request has an outcome. Canceling ctx ends the arrivals.
func (g *Generator) Run(ctx context.Context, start time.Time) {
	g.start = start.Sub(g.Timeline.Origin)
	var running sync.WaitGroup
	for _, streams := range g.senders {
		running.Go(func() { g.sendArrivals(ctx, streams) })
	}
	running.Wait()
	g.inFlight.Wait()
}

// GetPeakRate returns the sum of the regions' highest rates of requests per second.
func (g *Generator) GetPeakRate() float64 { return g.peakRate }

// GetProgress returns the number of trades with a final result and the number
// that ended without one. It may be called during Run.
func (g *Generator) GetProgress() (completedCount, failedCount int64) {
	for _, stream := range g.streams {
		completedCount += stream.completedCount.Load()
		failedCount += stream.failedCount.Load()
	}
	return completedCount, failedCount
}

// getTime returns the current time of the scenario.
func (g *Generator) getTime() time.Duration { return g.Timeline.GetTime() - g.start }

func (g *Generator) sendArrivals(ctx context.Context, streams []*stream) {
	for ctx.Err() == nil {
		now, nextTime := g.getTime(), scenario.Never
		for _, s := range streams {
			s.sendDueRequests(now)
			nextTime = min(nextTime, s.sendTime)
		}
		if nextTime == scenario.Never {
			return
		}
		if nextTime > now {
			time.Sleep(min(max(nextTime, now+minWakeInterval)-g.getTime(), maxSleep))
		}
	}
}

func (s *stream) sendDueRequests(now time.Duration) {
	for count := 0; count < maxTurnCount && s.sendTime <= now; count++ {
		if s.next.IsRead {
			s.sendRead(s.next)
		} else {
			s.sendTrade(s.next)
		}
		s.drawArrival()
	}
}

func (s *stream) drawArrival() {
	var found bool
	if s.next, found = s.arrivals.DrawArrival(); !found {
		s.next.Time = scenario.Never
	}
	s.sendTime = s.generator.pauses[s.region].GetResumeTime(s.next.Time)
}
