package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// restartWithSums stops the replicas at different slots, changes the sum of each store, and starts them again.
func (a *alterationScript) restartWithSums(changeSum func(region int, sum *state.EffectSum)) {
	for region, h := range a.hosts {
		a.sendCall(h, &call{request: a.newRequest(txn.Request{Operations: []txn.Operation{{Kind: txn.Add, Key: "other", Delta: 1}}}, h)})
		a.runFor(700 * millisecond)
		a.crashHost(h, 1)
		changeSum(region, &h.disk.durable.effectSum)
	}
	a.healCluster()
	a.waitUntilReady()
	a.runTransfers(4 * time.Second)
	a.runFor(2 * time.Second)
	for _, h := range a.hosts {
		require.Equal(a.t, a.hosts[0].disk.visible.effectSum, h.disk.visible.effectSum, "sum of node %d", h.id)
	}
}

func TestStoresWithoutASumAgreeOnOne(t *testing.T) {
	runAlterationScript(t, newScheduler(*scriptSeed), newScriptProfile(5, 1), func(a *alterationScript) {
		a.restartWithSums(func(_ int, sum *state.EffectSum) { *sum = state.EffectSum{} })
		a.alterCounter(0)
		a.runTransfers(time.Second)
		a.requireStoppedNodes(a.hosts[0])
	})
}

func TestDifferentSumsCauseOneDisputeAndThenAgree(t *testing.T) {
	runAlterationScript(t, newScheduler(*scriptSeed), newScriptProfile(3, 1), func(a *alterationScript) {
		a.alteration = &alteration{}
		a.restartWithSums(func(region int, sum *state.EffectSum) { sum.Total += uint64(region / 2) })
		a.runFor(70 * time.Second) // The first difference expires meanwhile.
		require.Equal(t, len(a.hosts), a.alteration.disputeCount)
		a.requireStoppedNodes()
	})
}
