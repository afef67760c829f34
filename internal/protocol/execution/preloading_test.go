package execution_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// chainRegion is one replica per group, with transfers among a few partitions.
type chainRegion struct {
	replicas         []*replica
	expectedBalances map[string]int64
}

const chainQueueBytes, chainSlotCount, transfersPerSlot = 8 << 20, 400, 10

// newChainRegion delivers transfers among keyCount keys in one partition per group. Each has a bound, so its
// outcome in one group depends on the report of the other.
func newChainRegion(t *testing.T, keyCount int) *chainRegion {
	layout, random := protocoltest.NewLayout(1, 3), rand.New(rand.NewPCG(1, 1))
	region := &chainRegion{expectedBalances: map[string]int64{}}
	for group := range layout.GroupCount {
		r := newReplica(t, layout, layout.GetNode(0, group))
		r.context.QueueBytes, r.context.RequestWindow = chainQueueBytes, time.Hour
		region.replicas = append(region.replicas, r)
	}
	drawKey := func(group int) string {
		return fmt.Sprintf("%s/%d", protocoltest.FindGroupKey(layout, group), random.IntN(keyCount))
	}
	for range chainSlotCount {
		var plans []*txn.Plan
		ref := wire.Ref{Slot: region.replicas[0].orderedSlot + 1, ID: wire.NewAttemptID(0, wire.MaxBatchLength)}
		for range transfersPerSlot {
			const minBalance = -7
			groups, amount := random.Perm(layout.GroupCount), 1+random.Int64N(9)
			source, target := drawKey(groups[0]), drawKey(groups[1])
			if region.expectedBalances[source]-amount >= minBalance {
				region.expectedBalances[source] -= amount
				region.expectedBalances[target] += amount
			}
			plans = append(plans, protocoltest.NewPlan(layout, &txn.Request{
				ID:         protocoltest.NewRequestID(ref.Slot.GetEndTime(), random.Uint64()),
				Conditions: []txn.Condition{{Kind: txn.IntegerAtLeast, Key: source, Integer: minBalance + amount}},
				Operations: []txn.Operation{{Kind: txn.Add, Key: source, Delta: -amount}, {Kind: txn.Add, Key: target, Delta: amount}},
			}))
		}
		for group, r := range region.replicas {
			r.deliverBatches(ref.Slot, protocol.Candidate{Batch: protocoltest.NewBatch(layout, group, ref, plans...)})
		}
	}
	return region
}

// runHop runs one tick of the first groupCount replicas, and delivers the messages among them.
func (region *chainRegion) runHop(groupCount int) {
	var messages traffic
	for _, r := range region.replicas[:groupCount] {
		messages = append(messages, r.runTick()...)
		require.Less(r.t, r.ListHeldSizes()["backlog"], chainQueueBytes*3/4)
	}
	for _, m := range messages {
		if int(m.to) < groupCount {
			region.replicas[m.to].handleMessage(m.from, m.body)
		}
	}
}

func TestUnloadedChainResolvesManyAttemptsPerHop(t *testing.T) {
	for _, keyCount := range []int{1, 5, 1000} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("keyCount=%d restarts=%v", keyCount, restarts), func(t *testing.T) {
				const downGroup, outageHopCount, minAttemptsPerHop = 2, 1500, 3
				region := newChainRegion(t, keyCount)
				lastSlot := region.replicas[0].orderedSlot
				for range outageHopCount {
					region.runHop(downGroup)
				}
				for _, r := range region.replicas[:downGroup] {
					require.Greater(t, int(r.context.Counters[protocol.AttemptsUnloaded]), chainSlotCount*transfersPerSlot/3)
					if restarts {
						r.keepsSteps = true
						r.restartExecutor()
					}
				}
				hopCount := 0
				for ; slices.ContainsFunc(region.replicas, func(r *replica) bool { return r.GetProgress().Resolved < lastSlot }); hopCount++ {
					require.Less(t, hopCount, 10*chainSlotCount*transfersPerSlot, "execution has stalled")
					region.runHop(len(region.replicas))
				}
				for key, balance := range region.expectedBalances {
					r := region.replicas[region.replicas[0].context.Layout.GetKeyGroup(key)]
					require.Equal(t, fmt.Sprint(balance), string(r.spaces[state.DataSpace][key].Value), "key %s", key)
				}
				t.Logf("resolved in %d hops", hopCount)
				require.Less(t, hopCount, chainSlotCount*transfersPerSlot/minAttemptsPerHop)
			})
		}
	}
}
