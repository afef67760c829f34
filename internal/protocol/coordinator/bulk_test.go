package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

const bulkCallBytes = 128 << 10

// bulkLinks models the links to the replicas of homeGroup, in simulated time.
type bulkLinks struct {
	*harness
	// Region 1 is the farthest. Its link has this capacity, and its replica reports this load.
	bytesPerSecond float64
	loadPercent    uint8
	busyUntil      time.Duration
	acks           map[int64][]protocol.Envelope // By the millisecond of arrival.
	queuedCount    int
	lateCount      int
}

// runLoad keeps bulk calls waiting for duration, and returns the bytes per second that were stamped.
func (l *bulkLinks) runLoad(duration time.Duration) (bytesPerSecond float64) {
	value := make([]byte, bulkCallBytes)
	for c, end := l.context, l.context.Now+duration; c.Now < end; protocoltest.AdvanceTime(c, time.Millisecond) {
		for ; l.queuedCount < 4; l.queuedCount++ {
			request := l.newRequest(txn.Put)
			request.Operations = []txn.Operation{{Kind: txn.Put, Key: homeKey, Value: value}}
			l.handleInput(0, protocol.Calls{{Request: request, IsBulk: true}})
		}
		for _, ack := range l.acks[c.Now.Milliseconds()] {
			l.handleInput(ack.Peer, ack.Body)
		}
		l.Flush()
		output, _ := c.TakeOutput()
		for _, envelope := range output {
			if batch, ok := envelope.Body.(*wire.Batch); ok {
				require.True(l.t, batch.IsBulk && (envelope.Peer == c.Self || envelope.Route == protocol.RouteBulk))
				if l.transferBatch(envelope, batch) {
					bytesPerSecond += bulkCallBytes / duration.Seconds()
				}
			}
		}
	}
	return bytesPerSecond
}

func (l *bulkLinks) transferBatch(envelope protocol.Envelope, batch *wire.Batch) (isFarthest bool) {
	c, region := l.context, layout.GetRegion(envelope.Peer)
	ack, queueDelay := &wire.BulkAck{Ref: batch.Ref}, time.Duration(0)
	if region == 1 {
		l.busyUntil = max(l.busyUntil, c.Now) + time.Duration(bulkCallBytes/l.bytesPerSecond*float64(time.Second))
		queueDelay, ack.LoadPercent = l.busyUntil-c.Now, l.loadPercent
		l.queuedCount--
		l.handleInput(envelope.Peer, &wire.Results{Data: wire.AppendResult(nil, &wire.Result{Ref: batch.Ref, Verdict: txn.VerdictIDReused})})
	}
	if c.ClusterTime+queueDelay+c.View.RoundTrips[region]/2 > batch.Slot.GetEndTime() {
		l.lateCount++
	}
	arrival := (c.Now + queueDelay + c.View.RoundTrips[region]).Milliseconds() + 1
	l.acks[arrival] = append(l.acks[arrival], protocol.Envelope{Peer: envelope.Peer, Body: ack})
	return region == 1
}

func TestBulkCallsFollowTheSlowestLinkAndTheMostLoadedReplica(t *testing.T) {
	links := &bulkLinks{harness: newHarness(t), bytesPerSecond: 20e6, acks: map[int64][]protocol.Envelope{}}
	for _, bytesPerSecond := range []float64{20e6, 14e6, 40e6} { // CUBIC keeps 70% after a loss.
		links.bytesPerSecond = bytesPerSecond
		links.runLoad(4 * time.Second)
		require.InEpsilon(t, bytesPerSecond, links.runLoad(4*time.Second), 0.05)
		require.Less(t, links.busyUntil-links.context.Now, 200*time.Millisecond)
	}
	require.Zero(t, links.lateCount)

	links.loadPercent = 200
	links.runLoad(5 * time.Second)
	require.Less(t, links.runLoad(2*time.Second), 0.5e6)
	links.loadPercent = 0
	links.runLoad(8 * time.Second)
	require.Greater(t, links.runLoad(2*time.Second), 35e6)
}

func TestLargeWriteIsStampedAgainWithTimeForItsTransfer(t *testing.T) {
	const bytesPerSecond = 2 << 20
	h := newHarness(t)
	request := h.newRequest(txn.Put)
	for i := range request.Operations {
		request.Operations[i].Value = make([]byte, txn.MaxValueBytes)
	}
	h.submitCall(txn.Call{Request: request, Timeout: time.Minute})
	h.sendVerdict(h.takeAttempt(), txn.VerdictExcluded)
	h.Flush()
	output, _ := protocoltest.TakeOutput(t, h.context)
	batches := protocoltest.ListBodies[*wire.Batch](output)
	require.NotEmpty(t, batches)
	for _, batch := range batches {
		require.True(t, batch.IsBulk)
		require.Greater(t, batch.Slot.GetEndTime()-h.context.ClusterTime, 2*txn.MaxValueBytes*time.Second/bytesPerSecond)
	}
}

func TestLateWriteBecomesABulkCallOnceItsAttemptsTotal512KiB(t *testing.T) {
	for valueKiB, test := range map[int]struct {
		lateCount      int
		expectedIsBulk bool
	}{200: {3, false}, 300: {2, true}, 500: {2, true}, 600: {1, true}} {
		h := newHarness(t)
		request := h.newRequest(txn.Put)
		request.Operations[0].Value = make([]byte, valueKiB<<10)
		h.submitCall(txn.Call{Request: request, Timeout: time.Minute})
		for range test.lateCount {
			late := h.takeAttempt()
			require.False(t, late.batch.IsBulk)
			h.sendVerdict(late, txn.VerdictExcluded)
		}
		h.Flush()
		output, _ := protocoltest.TakeOutput(t, h.context)
		batches := protocoltest.ListBodies[*wire.Batch](output)
		require.NotEmpty(t, batches)
		for _, batch := range batches {
			require.Equal(t, test.expectedIsBulk, batch.IsBulk, "a write of %d KiB after %d late attempts", valueKiB, test.lateCount)
		}
	}
}

func TestLargeWriteSharesNoBatchWithSmallCalls(t *testing.T) {
	h := newHarness(t)
	large := h.newRequest(txn.Put)
	large.Operations[0].Value = make([]byte, protocol.LargeBatchBytes)
	for _, request := range []*txn.Request{h.newRequest(txn.Add), large, h.newRequest(txn.Add)} {
		h.submitCall(txn.Call{Request: request, Timeout: time.Minute})
	}
	protocoltest.AdvanceTime(h.context, 10*time.Millisecond)
	h.Flush()
	output, _ := protocoltest.TakeOutput(t, h.context)
	batches := protocoltest.ListBodies[*wire.Batch](output)
	require.NotEmpty(t, batches)
	for _, batch := range batches {
		require.Equal(t, 1, batch.Count)
	}
}
