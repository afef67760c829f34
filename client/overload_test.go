package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The node reads one call per millisecond. It is offered five for 10 s, and then one half.
func TestOverloadEndsWithItsCause(t *testing.T) {
	const overloadMilliseconds, totalMilliseconds = 10_000, 16_000
	region := newScriptedRegion(t, 1, Options{})
	region.answersWhenDue, region.nodes[0].timePerCall = true, time.Millisecond
	write := NewTxn().Put("a", make([]byte, 8000))
	var during, after []*outcome
	for elapsed := range totalMilliseconds {
		if elapsed < overloadMilliseconds {
			for range 5 {
				during = append(during, region.submitTransaction(write))
			}
		} else if elapsed%2 == 0 {
			after = append(after, region.submitTransaction(write))
		}
		region.advanceTime(time.Millisecond)
		require.Less(t, region.endpoints[0].countUnsent(), 8000, "the queue holds a second of requests and retries")
	}
	region.advanceTime(time.Second)

	resultCount := 0
	for _, o := range during {
		if o.err == nil {
			resultCount++
		} else {
			require.ErrorIs(t, o.err, ErrNotCommitted)
		}
	}
	require.GreaterOrEqual(t, resultCount, overloadMilliseconds, "the node's whole capacity yields results")
	longestLatency, _ := summarizeOutcomes(t, after[1250:])
	require.Less(t, longestLatency, maxLatency, "from 2.5 s after the overload; the queue drains at half the capacity")
}
