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
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

const (
	// maxStreamRate is the arrivals per second above which a region's load is
	// divided among several goroutines.
	maxStreamRate = 20_000
	// A stream's ID is its generator's index, its region and its index in the
	// region, and a trade's ID is its stream's ID and a sequence number.
	maxStreamsPerRegion = 64
	tradeSequenceBits   = 32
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
// Each stream is an independent Poisson process with a goroutine and a sample
// store of its own. Streams share only the inventory, whose locks are striped,
// and the history recorder. A request that is late is sent at once and keeps
// its scheduled arrival, so a stall of the generator adds to the latencies.
type Generator struct {
	Config
	inventory *workload.Inventory
	streams   []*stream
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

	completedCount, failedCount atomic.Int64
}

// NewGenerator allocates the inventory and the storage for all samples.
func NewGenerator(config Config) *Generator {
	g := &Generator{Config: config, inventory: workload.NewInventory(config.Dataset, config.Share)}
	g.calls.New = func() any { return newCall() }
	for region, fraction := range config.Fractions {
		count, peakRate := workload.NewArrivals(config.Dataset, region, fraction, 0).GetExpectedLoad()
		g.peakRate += peakRate
		count *= 1 + config.Dataset.Scenario.Load.ReadAfterCommitFraction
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
			g.streams = append(g.streams, s)
		}
	}
	return g
}

// Run generates the warm-up before start and the scenario's load after it. It
// returns when every request has an outcome. Canceling ctx ends the arrivals.
func (g *Generator) Run(ctx context.Context, start time.Time) {
	g.start = start.Sub(g.Timeline.Origin)
	var running sync.WaitGroup
	for _, stream := range g.streams {
		running.Go(func() { stream.generateLoad(ctx) })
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

func (s *stream) generateLoad(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		arrival, found := s.arrivals.DrawArrival()
		if !found {
			return
		}
		if delay := arrival.Time - s.generator.getTime(); delay > 0 {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-ctx.Done():
				return
			}
		}
		if arrival.IsRead {
			s.sendRead(arrival)
		} else {
			s.sendTrade(arrival)
		}
	}
}
