package budget

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
)

func TestDescriptorBudgetServesCommonLimits(t *testing.T) {
	for _, test := range []struct{ limit, groupCount, expectedClientCount int }{{256, 3, 16}, {1024, 4, 400}, {20000, 4, 14000}, {1 << 20, 200, 900_000}} {
		budget, err := SplitDescriptors(test.limit, topology.Layout{RegionCount: 5, GroupCount: test.groupCount})
		require.NoError(t, err)
		require.GreaterOrEqual(t, budget.ClientCount, test.expectedClientCount)
	}
	_, err := SplitDescriptors(1024, topology.Layout{RegionCount: 5, GroupCount: 200})
	require.ErrorContains(t, err, "the limit on open files is 1024")
}
