package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestFormat4NeedsVeryManyShardsAndVersion6(t *testing.T) {
	getVersion := func(shardCount, activeVersion uint32) int {
		member := &adminv1.Member{Status: &adminv1.NodeStatus{Versions: &adminv1.Versions{Active: activeVersion}}}
		return getFormatVersion(&adminv1.ClusterStatus{ShardCount: shardCount, Members: []*adminv1.Member{{}, member}})
	}
	require.Equal(t, []int{3, 3, 4}, []int{getVersion(4000, 6), getVersion(70_000, 5), getVersion(70_000, 6)})
}
