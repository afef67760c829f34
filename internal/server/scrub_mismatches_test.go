package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage"
)

// newChecksums returns the answer of a replica that hashed shards 0, 1 and so on.
func newChecksums(name string, values ...uint64) replicaChecksums {
	answer := replicaChecksums{name: name}
	for shard, value := range values {
		answer.spans = append(answer.spans, storage.SpanChecksum{SpanStart: storage.SpanStart{Shard: shard}, Checksum: value})
	}
	return answer
}

func TestMismatchLastsUntilItsReplicasAgree(t *testing.T) {
	a, b, c := newChecksums("a", 1, 2, 3), newChecksums("b", 1, 2), newChecksums("c", 1, 9)
	mismatches := updateMismatches(nil, []replicaChecksums{a, b, c}, 5)
	expected := []shardMismatch{{storage.SpanStart{Shard: 1}, []string{"c"}, 5}}
	require.Equal(t, expected, mismatches)
	require.Equal(t, expected, updateMismatches(mismatches, []replicaChecksums{a, b}, 6), "the replica is absent")
	require.Equal(t, expected, updateMismatches(mismatches, []replicaChecksums{a, b, newChecksums("c", 1)}, 6), "it did not reach the shard")
	require.Empty(t, updateMismatches(mismatches, []replicaChecksums{a, newChecksums("c", 1, 2)}, 6))
}

func TestMismatchWithoutMajorityNamesAllReplicas(t *testing.T) {
	mismatches := updateMismatches(nil, []replicaChecksums{newChecksums("a", 1), newChecksums("b", 2)}, 5)
	require.Equal(t, []shardMismatch{{Replicas: []string{"a", "b"}, Slot: 5}}, mismatches)
}
