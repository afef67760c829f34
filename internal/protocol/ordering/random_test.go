package ordering_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

var seedCount = flag.Uint64("seed-count", 40, "number of seeds of TestEveryProcessTellsExecutionTheSameOfEachBatch")

// The exhaustive checker covers the rules of one instance. This test covers their use by
// whole replicas, with batches that arrive around the end of their slots, lost messages,
// and restarts, which forget every delivery and begin a new generation.
func TestEveryProcessTellsExecutionTheSameOfEachBatch(t *testing.T) {
	outcomeCounts, undecidedCount := map[bool]int{}, uint64(0)
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			g := startGroup(t, 3+2*int(seed%2))
			g.random, g.lossRate, g.jitter = rand.New(rand.NewPCG(seed, 0)), []float64{0, 0.05, 0.3}[seed%3], oneWayDelay
			batches, processes := g.runRandomFaults()
			g.lossRate = 0
			for _, batch := range batches {
				isIncluded := g.waitForDecision(batch)
				outcomeCounts[isIncluded]++
				for _, m := range processes {
					require.True(t, !m.hasDecided(batch) || m.included[batch.Ref] == isIncluded, "a stopped process had another outcome for %v", batch.Ref)
				}
			}
			for _, m := range processes {
				undecidedCount += m.context.Counters[protocol.SlotsDeliveredUndecided]
			}
		})
	}
	require.True(t, outcomeCounts[true] > 0 && outcomeCounts[false] > 0 && undecidedCount > 0, "outcomes are %v, with %d slots delivered undecided", outcomeCounts, undecidedCount)
}

// runRandomFaults returns the batches that it sent and the processes that it replaced.
func (g *group) runRandomFaults() (batches []*wire.Batch, processes []*member) {
	for range 1000 {
		switch region := g.random.IntN(len(g.members)); {
		case g.random.IntN(150) == 0:
			processes = append(processes, g.members[region])
			g.startMember(region, false)
		case g.random.IntN(100) == 0:
			g.members[region].diskStalled = true
		case g.random.IntN(20) == 0:
			g.members[region].diskStalled = false
		case g.random.IntN(4) == 0:
			batch := g.newAttempt(oneWayDelay + g.jitter/2 + time.Duration(g.random.IntN(8))*time.Millisecond)
			for to := range topology.NodeID(len(g.members)) {
				g.sendMessage(batch.ID.GetCoordinator(), to, batch)
			}
			batches = append(batches, batch)
		}
		g.runTick()
	}
	for _, m := range g.members {
		m.diskStalled = false
	}
	return batches, processes
}
