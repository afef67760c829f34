package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
)

// startNodeThatHoldsLargeCalls returns the address of a node that commits only the calls on the key "small", and the others.
func startNodeThatHoldsLargeCalls(t *testing.T) (address string, heldCalls chan txn.Call) {
	heldCalls = make(chan txn.Call, 1000)
	return apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: func(call txn.Call) {
		if call.Request.Operations[0].Key == "small" {
			apitest.CommitCall(call)
		} else {
			heldCalls <- call
		}
	}}).Address, heldCalls
}

func newLargePut() *client.Txn { return client.NewTxn().Put("large", make([]byte, txn.MaxValueBytes)) }

func TestLargeCallsThatWaitForTheNodeDelayNoSmallCall(t *testing.T) {
	address, heldCalls := startNodeThatHoldsLargeCalls(t)
	// The node lets a bulk message wait for memory without a bound.
	c := connectClient(t, client.Options{Endpoints: []string{address}, AttemptTimeout: time.Hour, Metadata: map[string]string{txn.PriorityHeader: txn.BulkPriority}})
	var largeCalls sync.WaitGroup
	for range 40 {
		largeCalls.Add(1)
		c.CommitAsync(newLargePut(), func(*client.Result, error) { largeCalls.Done() })
	}
	<-heldCalls
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := c.Put(ctx, "small", nil)
	require.NoError(t, err)

	c.Close()
	largeCalls.Wait()
	_, err = c.Commit(ctx, newLargePut())
	require.ErrorIs(t, err, client.ErrClosed)
}

func TestLargeAndSmallCallsShareTheLimitsOnCallsInFlight(t *testing.T) {
	for expected, options := range map[string]client.Options{"MaxInFlight unfinished": {MaxInFlight: 1}, "MaxInFlightBytes": {MaxInFlightBytes: 1 << 10}} {
		address, heldCalls := startNodeThatHoldsLargeCalls(t)
		options.Endpoints, options.AttemptTimeout = []string{address}, time.Hour
		c, errs := connectClient(t, options), make(chan error, 1)
		c.CommitAsync(newLargePut(), func(_ *client.Result, err error) { errs <- err })
		_, err := c.Put(t.Context(), "small", nil)
		require.ErrorContains(t, err, expected)
		apitest.CommitCall(<-heldCalls)
		require.NoError(t, <-errs)
		_, err = c.Put(t.Context(), "small", nil)
		require.NoError(t, err)
	}
}

func TestMediumCallsThatWaitForTheNodeDelayNoSmallCall(t *testing.T) {
	manyGets := client.NewTxn()
	for range 1000 {
		manyGets.Get("held")
	}
	for name, transaction := range map[string]*client.Txn{"operations": manyGets, "bytes": client.NewTxn().Put("held", make([]byte, 30<<10))} {
		t.Run(name, func(t *testing.T) {
			address, heldCalls := startNodeThatHoldsLargeCalls(t)
			c := connectClient(t, client.Options{Endpoints: []string{address}, AttemptTimeout: time.Hour})
			for range cap(heldCalls) {
				c.CommitAsync(transaction, func(*client.Result, error) {})
			}
			<-heldCalls
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			_, err := c.Put(ctx, "small", nil)
			require.NoError(t, err)
		})
	}
}
