package topology_test

import (
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
)

func TestSystemKeyIsAddressedToItsGroupAndFollowsAllUserKeys(t *testing.T) {
	layout, greatestUserKey := topology.Layout{RegionCount: 1, GroupCount: 200, ShardCount: 4000}, string(utf8.MaxRune)+string(utf8.MaxRune)
	require.False(t, topology.IsSystemKey(greatestUserKey))
	for group := range layout.GroupCount {
		key := topology.NewSystemKey(group, "name")
		require.False(t, utf8.ValidString(key))
		require.True(t, topology.IsSystemKey(key))
		require.Greater(t, key, greatestUserKey)
		require.NotContains(t, key, "{", "a scan's prefix could match it")
		require.Equal(t, group, layout.GetKeyGroup(key))
	}
}

func TestParseSystemKeyAcceptsOnlyCanonicalKeys(t *testing.T) {
	prefix := "\xffsystem/"
	for _, key := range []string{"", "1/name", prefix, prefix + "1", prefix + "01/name", prefix + "+1/name", prefix + "-1/name", prefix + "1/{name}", "x" + prefix + "1/name"} {
		_, _, ok := topology.ParseSystemKey(key)
		require.False(t, ok, "%q", key)
	}
}
