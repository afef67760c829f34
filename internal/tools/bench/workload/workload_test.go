package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/txn"
)

func newTestDataset(t *testing.T, edit func(*scenario.Scenario)) *Dataset {
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	edit(description)
	return NewDataset(description, 1, description.GetLayout(), "")
}

func TestZipfSamplerMatchesItsWeights(t *testing.T) {
	const rankCount, drawCount, exponent = 50, 500_000, 0.7
	random := rand.New(rand.NewPCG(1, 2))
	sampler, counts, sum := newZipfSampler(random, rankCount, exponent), make([]float64, rankCount), 0.0
	for range drawCount {
		counts[sampler.drawIndex(random)]++
	}
	require.NotEqual(t, slices.Max(counts), counts[0], "ranks are permuted")
	slices.Sort(counts)
	for rank := 1.0; rank <= rankCount; rank++ {
		sum += math.Pow(rank, -exponent)
	}
	for rank := 1; rank <= rankCount; rank++ {
		require.InEpsilon(t, drawCount*math.Pow(float64(rank), -exponent)/sum, counts[rankCount-rank], 0.05)
	}
}

func TestArrivalsFollowTheRates(t *testing.T) {
	dataset := newTestDataset(t, func(s *scenario.Scenario) {
		s.Load.TradesPerSecond, s.Load.ArrivalTick = scenario.Steps{{0, 40_000}, {2, 0}, {3, 80_000}}, 1
		s.HotSets = s.HotSets[:1]
		s.HotSets[0].TradesPerSecond, s.HotSets[0].Window = 10_000, scenario.Window{0, 2}
	})
	arrivals := NewArrivals(dataset, 0, 0.5, 0) // A quarter of the load.
	tradeCounts, hotCount, readCount := map[time.Duration]float64{}, 0, 0
	for arrival, found := arrivals.DrawArrival(); found; arrival, found = arrivals.DrawArrival() {
		require.Zero(t, arrival.Time%time.Millisecond)
		if arrival.IsRead {
			readCount++
			continue
		}
		tradeCounts[(arrival.Time-1+scenario.WarmUp)/time.Second-5]++
		if arrival.HotSet != NoHotSet {
			require.True(t, 0 < arrival.Time && arrival.Time <= 2*time.Second)
			hotCount++
		}
	}
	for second, expected := range map[time.Duration]float64{-5: 10_000, -1: 10_000, 1: 10_000, 2: 0, 3: 20_000} {
		require.InDelta(t, expected, tradeCounts[second], 4*math.Sqrt(expected), "second %d", second)
	}
	require.InEpsilon(t, 5000, hotCount, 0.05)
	require.InEpsilon(t, 90_000/4, readCount, 0.03)
}

func TestTradesHaveTheSpecifiedShape(t *testing.T) {
	dataset := newTestDataset(t, func(*scenario.Scenario) {})
	hotAccounts := dataset.hotSets[0].accounts
	require.NotEqual(t, dataset.GetGroup(hotAccounts[2]), dataset.GetGroup(hotAccounts[3]))
	require.Len(t, dataset.GetBalanceValue(0, 1000), 32)

	for _, hotSet := range []int{NoHotSet, 0, 1, 2} {
		inventory := NewInventory(dataset, Share{Count: 1})
		chooser, owners := NewChooser(dataset, inventory, 0), slices.Clone(dataset.InitialOwners)
		const tradeCount = 5000
		var keyCounts [7]float64
		var hotToHotCount, hotBuyerCount float64
		for id := range uint64(tradeCount) {
			var trade Trade
			var request txn.Request
			require.True(t, chooser.DrawTrade(Arrival{HotSet: hotSet, Rotation: map[int]int{0: 1}[hotSet]}, &trade))
			trade.ID = id
			dataset.BuildTrade(&trade, &request)
			require.Nil(t, request.Validate())
			require.Equal(t, owners[trade.Item], trade.Seller)
			require.Equal(t, hotSet == 1, trade.Contested)
			if hotSet == 2 {
				require.Equal(t, trade.Price/10, trade.Fee)
			}
			shards := map[int]bool{}
			for _, operation := range request.Operations {
				shards[dataset.layout.GetShard(operation.Key)] = true
			}
			keyCounts[len(request.Operations)]++
			if hotSet != 2 { // A fee account can share a party's shard.
				require.Len(t, shards, min(len(request.Operations)-1, 4))
			}
			if isHotSeller := slices.Contains(hotAccounts[2:], trade.Seller); slices.Contains(hotAccounts[2:], trade.Buyer) {
				hotBuyerCount++
				if isHotSeller {
					hotToHotCount++
				}
			} else {
				require.Equal(t, hotSet == 0, isHotSeller)
			}
			if inventory.ReleaseItem(&trade, true); !trade.Contested {
				owners[trade.Item] = trade.Buyer
			}
		}
		expected := []float64{0.4, 0.3, 0.2, 0.1}
		if hotSet == 2 {
			expected = []float64{0, 0.7, 0.2, 0.1}
		}
		for index, fraction := range expected {
			require.InDelta(t, fraction, keyCounts[3+index]/tradeCount, 0.03)
		}
		if hotSet == 0 {
			require.InDelta(t, 0.3, hotToHotCount/tradeCount, 0.03)
			require.InDelta(t, 0.3+0.7*0.5, hotBuyerCount/tradeCount, 0.03)
		}
	}
}

func TestNoItemHasTwoTradesInFlight(t *testing.T) {
	dataset := newTestDataset(t, func(s *scenario.Scenario) { s.HotSets = nil })
	inFlight := map[Item]bool{}
	for index := range 3 {
		chooser := NewChooser(dataset, NewInventory(dataset, Share{Index: index, Count: 3}), uint64(index))
		for trade := (Trade{}); chooser.DrawTrade(Arrival{HotSet: NoHotSet}, &trade); {
			require.False(t, inFlight[trade.Item])
			inFlight[trade.Item] = true
		}
	}
	require.Greater(t, len(inFlight), 1950)
}
