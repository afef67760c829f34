package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestRunExchange(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 2})
	var output strings.Builder
	require.NoError(t, runExchange(t.Context(), cluster.GetEndpoints(0), 5*time.Second, &output))
	require.Regexp(t, `^purchase of item 7: rejected, the listing has expired
purchase of item 7: committed
purchase of item 8: rejected, the buyer's balance is below the price
bid of 10: committed
bid of 10: rejected, the bid does not exceed the price
bid of 25: committed
late bid: rejected, the auction has ended
alice-\w+: balance 15, items \["sword" "shield"\], history \["won item 8 for 25" "bought item 7 for 60"\]
bob-\w+: balance 85, items \[\], history \["sold item 7 for 60"\]
$`, output.String())
}
