package config

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
)

// formatDocument returns a valid file whose nodes, out of ID order, start at lines 3, 10 and 17.
func formatDocument() string {
	document := "regions = ['a', 'b', 'c']\nshard_count = 100\n"
	for index, region := range []string{"c", "a", "b"} {
		document += fmt.Sprintf("[[node]]\nname = '%[1]s-0'\nregion = '%[1]s'\ngroup = 0\n"+
			"peer_address = '127.0.0.1:10%[2]d'\nclient_address = '127.0.0.1:20%[2]d'\nhttp_address = 'localhost:30%[2]d'\n", region, index)
	}
	return document
}

func TestParseOrdersNodesAndKeepsDefaults(t *testing.T) {
	cluster, err := Parse([]byte(formatDocument()))
	require.NoError(t, err)
	require.Equal(t, []string{"a-0", "b-0", "c-0"}, cluster.ListNodeNames())
	require.Equal(t, topology.Layout{RegionCount: 3, GroupCount: 1, ShardCount: 100}, cluster.GetLayout())
	require.Equal(t, 1024, cluster.MemoryBudgetMiB)
	require.NoError(t, cluster.RequireLoopback())

	path := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, cluster.Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, cluster, loaded)
}

func TestParseNamesFieldAndLine(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{"shard_count", "shards", "line 2: unknown field shards"},
		{"name = 'a-0'", "nmae = 'a-0'", "line 11: unknown field node.nmae"},
		{"= 100", "= 'many'", "line 2: shard_count has type string, expected an integer without quotes or a unit"},
		{"'a-0'", "7", "line 11: node.name has type integer, expected a quoted string"},
		{"['a', 'b', 'c']", "'a, b, c'", "line 1: regions has type string, expected an array of quoted strings"},
		{"'a-0'", "“a-0”", "line 11: unexpected character U+201C '“'"},
		{"= 100", "=\u00a0100", "line 2: unexpected character U+00A0"},
		{"group = 0", "tls_directory = 'certs'", "line 6: tls_directory is inside a [[node]] table, expected it before"},
		{"= 100", "= 0", "line 2: shard_count is 0, expected 1 to"},
		{"= 100", "= = 100", "line 2: "},
		{"shard_count = 100", "memory_budget_mib = 1", "line 2: memory_budget_mib is 1, expected 128 to"},
		{"shard_count = 100", "request_window_s = -1", "line 2: request_window_s is -1"},
		{"shard_count = 100", "tls_directory = 's3://bucket/certs'", `line 2: tls_directory is the URL "s3://bucket/certs"`},
		{"'a', 'b', 'c'", "'a', 'b'", "line 1: regions has 2 names, expected 1, 3 or 5"},
		{"'a', 'b', 'c'", "'a', 'b', 'b'", `line 1: regions contains "b" twice`},
		{"'a', 'b', 'c'", "'a', 'b', 'c', 'd', 'e'", `line 1: regions contains "d", but no [[node]] has that region and group = 0`},
		{"regions = ['a', 'b', 'c']", "", "regions has 0 names"},
		{"'a-0'", "'c-0'", `line 11: node.name "c-0" is also the name of an earlier node`},
		{"'a-0'", "'../a'", `line 11: node.name is "../a", expected 1 to 63`},
		{"region = 'b'", "region = 'x'", `line 19: node.region is "x", expected one of`},
		{"region = 'b'", "region = 'a'", "line 20: node.group 0 already has node a-0 in region a"},
		{"group = 0", "group = -1", "line 6: node.group is -1"},
		{"group = 0", "group = 1", `regions contains "c", but no [[node]] has that region and group = 0`},
		{"127.0.0.1:101", "127.0.0.1", `line 14: node.peer_address is "127.0.0.1", expected the host:port`},
		{"127.0.0.1:101", "0.0.0.0:101", `line 14: node.peer_address is "0.0.0.0:101"`},
		{"127.0.0.1:101", " 127.0.0.1:101", `line 14: node.peer_address is " 127.0.0.1:101"`},
		{"127.0.0.1:101", ":101", `line 14: node.peer_address is ":101"`},
		{"127.0.0.1:101", "127.0.0.1:70000", "line 14: node.peer_address"},
		{"127.0.0.1:202", "127.0.0.1:100", "line 22: node.client_address 127.0.0.1:100 is also the peer_address of node c-0"},
		{"http_address = 'localhost:301'", "", `line 10: node.http_address is ""`},
	} {
		_, err := Parse([]byte(strings.Replace(formatDocument(), test.old, test.new, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestSampleFileIsValid(t *testing.T) {
	cluster, err := Load("../../../deploy/cluster.toml")
	require.NoError(t, err)
	require.Equal(t, topology.Layout{RegionCount: 5, GroupCount: 2, ShardCount: 4000}, cluster.GetLayout())
	require.Equal(t, "../../../deploy/certs", cluster.TLSDirectory)
	require.ErrorContains(t, cluster.RequireLoopback(), "peer_address us-east-0.forestamp.example:7500 of node us-east-0")
}
