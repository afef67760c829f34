package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

func (r *scriptedRegion) receiveHeader(header apicodec.Header) {
	r.runLocked(func() { r.handleMessage(r.endpoints[0], header, nil, r.now) })
}

func TestDelayedMessageDoesNotMoveTheClusterTimeBack(t *testing.T) {
	for _, isPong := range []bool{false, true} {
		region := newScriptedRegion(t, 1, Options{})
		region.runLocked(func() { region.endpoints[0].sendPing(0, region.now) })
		delayed := region.completeHeader(0, apicodec.Header{Pong: isPong})
		region.now += time.Hour
		region.receiveHeader(delayed)
		region.submitWrite()
		require.Equal(t, testClusterTime+region.now, region.answerCall(0, nil).id.GetCreationTime())
	}
}

func TestRefusedIDIsReplacedOnlyIfNoSendHadAnEffect(t *testing.T) {
	notAttempted := &txn.Error{Code: txn.CodeExpired, IsNotAttempted: true}
	for name, test := range map[string]struct {
		id          RequestID
		offsetError time.Duration
		failures    []*txn.Error
		isReplaced  bool
	}{
		"expired":                    {failures: []*txn.Error{notAttempted}, isReplaced: true},
		"ahead":                      {offsetError: 48 * time.Hour, failures: []*txn.Error{{Code: txn.CodeInvalid}}, isReplaced: true},
		"invalid for another reason": {failures: []*txn.Error{{Code: txn.CodeInvalid}}},
		"expired after its stamp":    {failures: []*txn.Error{{Code: txn.CodeExpired}}},
		"after an unknown outcome":   {failures: []*txn.Error{{Code: txn.CodeUnknown}, notAttempted}},
		"ID of the caller":           {id: newRequestID(time.Second), failures: []*txn.Error{notAttempted}},
	} {
		t.Run(name, func(t *testing.T) {
			region := newScriptedRegion(t, 1, Options{})
			region.endpoints[0].clockOffset += test.offsetError
			o := region.submitTransaction((&Txn{ID: test.id}).Add("a", 1))
			var refused outgoingCall
			for _, failure := range test.failures {
				refused = region.answerCall(0, failure)
				region.advanceTime(DefaultMaxBackoff + 2*tickInterval)
			}
			if !test.isReplaced {
				require.False(t, o.err.(*Error).IsRetryable())
				return
			}
			require.NoError(t, o.err)
			retry := region.answerCall(0, nil)
			require.NotEqual(t, refused.id, retry.id)
			require.InDelta(t, testClusterTime, retry.id.GetCreationTime(), float64(time.Second))
		})
	}
}

func TestNewRequestIDOfAnIdleClientAsksForTheClusterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := newScriptedRegion(t, 1, Options{})
		region.endpoints[0].clockOffset -= time.Hour
		region.advanceTime(time.Second)
		var id RequestID
		var err error
		go func() { id, err = region.NewRequestID(t.Context()) }()
		synctest.Wait()
		region.runLocked(func() {})
		region.runNode(0)
		synctest.Wait()
		require.NoError(t, err)
		require.Equal(t, testClusterTime+region.now, id.GetCreationTime())
	})
}

func TestNewRequestIDIgnoresTheClockOfAStartingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := newScriptedRegion(t, 1, Options{})
		reportTime := func(header apicodec.Header) {
			region.runLocked(func() { region.handleMessage(region.endpoints[0], header, nil, region.now) })
		}
		region.endpoints[0].timeEstimate = timeEstimate{}
		reportTime(apicodec.Header{ClusterTime: testClusterTime - time.Hour, IsUnavailable: true})
		ids := make(chan RequestID, 1)
		go func() {
			id, _ := region.NewRequestID(t.Context()) // It is zero after an error.
			ids <- id
		}()
		time.Sleep(3 * timeRefreshTimeout)
		require.Empty(t, ids)
		reportTime(apicodec.Header{ClusterTime: testClusterTime})
		require.Equal(t, testClusterTime, (<-ids).GetCreationTime())
	})
}
