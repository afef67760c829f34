package admin

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestMergedRequestSetIsBoundedSuperset(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	sets := []*adminv1.RequestSet{{BeforeMs: 100}, {}, {}}
	var ids []txn.RequestID
	for index := range 5 * maxListedIDCount {
		ids = append(ids, txn.NewRequestID(time.UnixMilli(random.Int64N(1000)), random.Uint64(), random.Uint64()))
		AddRequestID(sets[index%len(sets)], ids[index])
	}
	merged := MergeRequestSets(append(sets, nil)...)
	require.NoError(t, CheckRequestSet(merged))
	require.LessOrEqual(t, len(merged.Ids), maxListedIDCount)
	for _, id := range ids {
		require.True(t, ContainsRequestID(merged, id))
	}
	require.False(t, ContainsRequestID(merged, txn.NewRequestID(time.UnixMilli(900), 0, 0)))
	require.True(t, proto.Equal(merged, MergeRequestSets(sets[1], merged)), "peers' handshakes must converge")
	require.Error(t, CheckRequestSet(&adminv1.RequestSet{Ids: [][]byte{{1}}}))
}
