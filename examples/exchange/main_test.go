package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localcluster"
	"github.com/forestamp/forestamp/internal/testkit/localcluster/localclustertest"
)

func TestRunExchange(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 2})
	var output strings.Builder
	require.NoError(t, runExchange(t.Context(), cluster.GetEndpoints(0), &output))
	require.Regexp(t, `^item 7: traded for 60
item 8: rejected, the buyer's balance is below the price
alice-\w+: balance 40, items \["sword"\]
bob-\w+: balance 60, items \["shield"\]
$`, output.String())
}
