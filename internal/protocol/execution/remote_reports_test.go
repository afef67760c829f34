package execution_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestRemoteReportCountsAsACopyUnlessTheLocalReplicaConfirmsIt(t *testing.T) {
	type sender struct {
		region               int
		isDerived, isAltered bool
	}
	local, first, second, derived := sender{}, sender{region: 1}, sender{region: 2}, sender{isDerived: true}
	for name, test := range map[string]struct {
		senders                           []sender
		isSubscribed, isPending, isCopied bool
	}{
		"local":                      {senders: []sender{local}},
		"local, then remote":         {senders: []sender{local, {region: 1, isAltered: true}}},
		"remote":                     {senders: []sender{first}, isPending: true, isCopied: true},
		"one region twice":           {senders: []sender{first, first}, isPending: true, isCopied: true},
		"two regions":                {senders: []sender{first, second}, isPending: true, isCopied: true},
		"two regions that differ":    {senders: []sender{{region: 1, isAltered: true}, second}, isPending: true, isCopied: true},
		"remote, then local":         {senders: []sender{first, {region: 2, isAltered: true}, local}, isPending: true},
		"remote, then evaluator":     {senders: []sender{first, derived}, isPending: true, isCopied: true},
		"evaluator":                  {senders: []sender{derived}},
		"evaluator with one source":  {senders: []sender{derived, first}, isSubscribed: true, isPending: true, isCopied: true},
		"evaluator with two sources": {senders: []sender{derived, first, second}, isSubscribed: true, isPending: true, isCopied: true},
		"evaluator, then local":      {senders: []sender{derived, local}, isSubscribed: true, isPending: true},
		"local differs from two":     {senders: []sender{first, second, {isAltered: true}}, isPending: true, isCopied: true},
	} {
		t.Run(name, func(t *testing.T) {
			layout := protocoltest.NewLayout(3, 2)
			r := newReplica(t, layout, 0)
			if test.isSubscribed {
				r.context.View.Health[r.context.GetLocalReplica(1)] = wire.Slow
			}
			attempt := r.deliverOperations(newAdds(layout, 0, 1)...)
			r.runTick()
			for index, source := range test.senders {
				report, route := r.buildEmptyReport(attempt, 1), wire.RouteDirect
				if source.isAltered {
					report = txn.ExpiredReport
				}
				if source.isDerived {
					route = wire.RouteDerived
				}
				r.handleMessage(layout.GetNode(source.region, 1),
					&wire.Reports{Route: route, Data: wire.AppendReport(nil, wire.Report{Ref: attempt.Ref, Group: 1, Data: report})})
				if r.runFor(100 * time.Millisecond); index == 0 {
					require.GreaterOrEqual(t, r.appliedSlot, attempt.Slot, "the write must not wait for a confirmation")
					require.Equal(t, test.isPending, r.firstUnconfirmedSlot == attempt.Slot)
				}
			}
			var copiedSlot state.Slot
			for range 600 {
				r.deliverBatches(r.orderedSlot + 1)
				r.runTick()
				copiedSlot = cmp.Or(copiedSlot, r.firstCopiedSlot)
			}
			require.Zero(t, r.firstUnconfirmedSlot)
			if test.isCopied {
				require.Equal(t, attempt.Slot, copiedSlot)
			} else {
				require.Zero(t, copiedSlot)
			}
		})
	}
}
