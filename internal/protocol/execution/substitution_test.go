package execution_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
)

func TestSubstitutionNeedsMoreLagWhileOtherGroupsHaveSubstitutes(t *testing.T) {
	for name, test := range map[string]struct {
		downCount     int
		health        wire.Health
		excessLag     time.Duration
		expectedCount int
	}{
		"only fault":                     {0, wire.Slow, 0, 2},
		"short lag beside one other":     {1, wire.Slow, 10 * time.Millisecond, 0},
		"medium lag beside one other":    {1, wire.Slow, 45 * time.Millisecond, 1},
		"long lag beside one other":      {1, wire.Slow, 90 * time.Millisecond, 2},
		"long lag beside four others":    {4, wire.Slow, 90 * time.Millisecond, 0},
		"stopping node beside four":      {4, wire.Slow, protocol.Never, 2},
		"silent node beside four others": {4, wire.Silent, 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			const group = 1
			layout := protocoltest.NewLayout(5, 8)
			r := newReplica(t, layout, 0)
			view := r.context.View
			for index := range test.downCount {
				view.Health[layout.GetNode(0, group+1+index)] = wire.Silent
			}
			r.postInput(view)
			r.runFor(2 * time.Second)
			view.Health[layout.GetNode(0, group)], view.ExcessLags[group] = test.health, test.excessLag
			r.postInput(view)
			sourceCount := 0
			for _, source := range listReceivers[*wire.Subscription](r.runFor(500 * time.Millisecond)) {
				if layout.GetGroup(source) == group {
					sourceCount = max(sourceCount, layout.GetRegion(source)) // The regions are ordered by distance.
				}
			}
			require.Equal(t, test.expectedCount, sourceCount)
		})
	}
}
