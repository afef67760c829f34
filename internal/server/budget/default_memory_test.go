package budget

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/config"
)

func TestDefaultBudgetFollowsOnlyAContainerThatNoOtherNodeShares(t *testing.T) {
	for _, test := range []struct {
		hosts          []string
		containerBytes uint64
		expectedMiB    int
	}{
		{[]string{"a.example", "b.example", "b.example"}, 24 << 30, 16384},
		{[]string{"a.example", "b.example", "c.example"}, 0, 1024},
		{[]string{"a.example", "b.example", "c.example"}, 1200 << 20, 1024},
		{[]string{"a.example", "b.example", "a.example"}, 24 << 30, 1024},
		{[]string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, 24 << 30, 1024},
	} {
		document := `regions = ["r0", "r1", "r2"]`
		for id, host := range test.hosts {
			document += fmt.Sprintf(`
[[node]]
name = "n%[1]d"
region = "r%[1]d"
group = 0
peer_address = "%[2]s:71%[1]d0"
client_address = "%[2]s:71%[1]d1"
http_address = "%[2]s:71%[1]d2"`, id, host)
		}
		cluster, err := config.Parse([]byte(document))
		require.NoError(t, err)
		require.True(t, cluster.HasDefaultMemoryBudget)
		require.Equal(t, test.expectedMiB, GetDefaultMiB(cluster, 0, test.containerBytes), "%v", test)
		cluster, err = config.Parse([]byte("memory_budget_mib = 1024\n" + document))
		require.NoError(t, err)
		require.False(t, cluster.HasDefaultMemoryBudget)
	}
}
