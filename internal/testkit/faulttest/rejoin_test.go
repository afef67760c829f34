package faulttest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestReplicaRejoinsWithoutAChangeOfGeneration(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	countEvents := func(node topology.NodeID, event string) float64 {
		return load.GetMetric(node, `forestamp_protocol_events_total{event="`+event+`"}`)
	}
	for index, stop := range []func(*localcluster.Node) error{(*localcluster.Node).Stop, (*localcluster.Node).Crash, (*localcluster.Node).Destroy} {
		restarted, peer := topology.NodeID(index), topology.NodeID(index+1)%3
		// A host that stalls both peers for a second causes a generation, so the restart may need repeating.
		load.WaitUntil("a rejoin in the same generation", func() bool {
			changeCount := countEvents(peer, "generation_changes")
			load.ApplyToNodes(stop, restarted)
			load.WaitForTrades(int(peer)) // These need the votes of the replica that rejoined before.
			load.ApplyToNodes((*localcluster.Node).Restart, restarted)
			load.RequireReady()
			return countEvents(restarted, "rejoins") > 0 && countEvents(peer, "generation_changes") == changeCount
		})
	}
	load.CheckInvariants()
}
