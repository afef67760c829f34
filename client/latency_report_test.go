package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

func TestHedgedFirstRequestIsMeasuredOnce(t *testing.T) {
	for expectedReportCount, failure := range []*txn.Error{nil, {Code: txn.CodeUnknown}} {
		region := newScriptedRegion(t, 2, Options{})
		region.nodes[0].isPaused = true
		region.submitWrite()
		region.advanceTime(30 * time.Millisecond)
		require.False(t, region.answerCall(0, failure).ReportsLatency, "the first node measures its result")
		require.True(t, region.answerCall(1, nil).ReportsLatency, "the standby must not measure the hedge")
		require.Len(t, region.endpoints[1].unreportedLatencies, expectedReportCount)
	}
}
