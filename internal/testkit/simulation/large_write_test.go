package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func newLargePut(key string, valueBytes int) txn.Request {
	return txn.Request{Operations: []txn.Operation{{Kind: txn.Put, Key: key, Value: make([]byte, valueBytes)}}}
}

// measureTradesBesideWrite returns the highest latency, in round trips, of the trades beside a put of valueBytes.
func measureTradesBesideWrite(t *testing.T, groupCount int, window windowLimits, valueBytes int) (maxRatio float64) {
	limited := newWorldProfile(groupCount)
	limited.Window = window
	runScript(t, limited, func(s *script) {
		s.warmUp()
		h := s.hosts[0]
		trades := s.startLoad([]*host{h}, 50, 3*time.Second, s.drawTrade)
		s.runFor(time.Second)
		large := s.sendCall(h, &call{request: s.newRequest(newLargePut("large", valueBytes), h)})
		require.Nil(t, s.waitForReply(large).Err)
		summary := trades.summarizeCalls()
		require.Zero(t, summary.ErrorCount)
		maxRatio = summary.MaxRatio
	})
	return maxRatio
}

var slowStartWindow = windowLimits{InitialBytes: 14 << 10, MaxBytes: 8 << 20}

func TestLargeWriteDelaysNoSmallOneOnLimitedLinks(t *testing.T) {
	t.Parallel()
	require.LessOrEqual(t, measureTradesBesideWrite(t, 1, windowLimits{InitialBytes: 256 << 10, MaxBytes: 256 << 10}, txn.MaxValueBytes), contractRatio)
	require.LessOrEqual(t, measureTradesBesideWrite(t, 3, slowStartWindow, protocol.LargeBatchBytes), contractRatio)
}

func TestFirstLargeWriteNeedsOneAttemptOnFastLinks(t *testing.T) {
	t.Parallel()
	fast := newWorldProfile(1)
	fast.Window = windowLimits{InitialBytes: 8 << 20, MaxBytes: 8 << 20}
	runScript(t, fast, func(s *script) {
		s.warmUp()
		h := s.hosts[0]
		reply := s.waitForReply(s.sendCall(h, &call{request: s.newRequest(newLargePut("large", txn.MaxValueBytes), h)}))
		require.Nil(t, reply.Err)
		require.EqualValues(t, 1, reply.Trace.AttemptCount)
	})
}

// One transfer takes over 2 s, and each attempt queues behind the earlier ones.
func TestWriteOfMegabytesCommitsOnLimitedLinks(t *testing.T) {
	t.Parallel()
	limited := newWorldProfile(1)
	limited.Window = windowLimits{InitialBytes: 256 << 10, MaxBytes: 256 << 10}
	runScript(t, limited, func(s *script) {
		s.warmUp()
		var puts txn.Request
		for index := range 4 {
			puts.Operations = append(puts.Operations, newLargePut(fmt.Sprint("large", index), 1000<<10).Operations...)
		}
		h, sentAt := s.hosts[0], s.now
		require.Nil(t, s.waitForReply(s.sendCall(h, &call{request: s.newRequest(puts, h), timeout: 20 * time.Second})).Err)
		t.Log("committed after", s.now-sentAt)
	})
}

// A bulk connection that outlasts an outage keeps a small congestion window, which this profile has from the start.
// It also transmits every copy of a write before any later one.
func TestLargeWriteIsSentAtMostTwiceThroughASmallWindow(t *testing.T) {
	t.Parallel()
	limited := newWorldProfile(1)
	limited.Window = windowLimits{InitialBytes: 48 << 10, MaxBytes: 48 << 10}
	runScript(t, limited, func(s *script) {
		const valueBytes = 300 << 10
		s.warmUp()
		h, copyCounts := s.hosts[0], make([]int, len(s.hosts))
		s.network.observeFrame = func(from, to topology.NodeID, data []byte) {
			if from == h.id {
				copyCounts[to] += len(data) / valueBytes
			}
		}
		require.Nil(t, s.waitForReply(s.sendCall(h, &call{request: s.newRequest(newLargePut("large", valueBytes), h), timeout: 20 * time.Second})).Err)
		var violation error
		if copyCount := slices.Max(copyCounts); copyCount > 2 {
			violation = fmt.Errorf("one peer is sent %d copies", copyCount)
		}
		knownbug.ExpectFailure(t, "large_write_stalls_after_short_outage", violation)
	})
}

func TestMediumWriteDelaysNoSmallOneDuringSlowStart(t *testing.T) {
	t.Parallel()
	var violation error
	if ratio := measureTradesBesideWrite(t, 1, slowStartWindow, 200<<10); ratio > contractRatio {
		violation = fmt.Errorf("a trade beside a write of 200 KiB took %.1f round trips", ratio)
	}
	knownbug.ExpectFailure(t, "large_write_delays_votes", violation)
}
