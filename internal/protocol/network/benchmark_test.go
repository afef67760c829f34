package network_test

import (
	"math/rand/v2"
	"testing"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
)

// BenchmarkBroadcast carries the batches of 180,000 trades/s among 110 nodes. One iteration is one stamping period.
func BenchmarkBroadcast(b *testing.B) {
	const regionCount, groupCount, batchCount, batchBytes, period = 5, 22, 12, 200, 4 * protocoltest.Tick
	g, data := protocoltest.StartGrid(b, regionCount, groupCount), make([]byte, batchBytes)
	random, sequence := rand.New(rand.NewPCG(1, 1)), uint64(0)
	runPeriod := func() {
		sequence += wire.MaxBatchLength
		for _, n := range g.Nodes {
			ref := wire.Ref{Slot: state.GetEndedSlot(n.ClusterTime+n.View.Headroom) + 1, ID: wire.NewAttemptID(n.Self, sequence)}
			for _, group := range random.Perm(groupCount)[:batchCount] {
				n.HandleInput(protocol.Envelope{Peer: n.GetLocalReplica(group), Route: protocol.RouteBroadcast, Body: &wire.Batch{Ref: ref, Count: 1, Data: data}})
			}
			clear(n.Received)
			n.Received = n.Received[:0]
		}
		g.RunFor(period)
	}
	for range 50 {
		runPeriod()
	}
	for b.Loop() {
		runPeriod()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(g.Nodes))/period.Seconds()/1e6, "ms/node-s")
}
