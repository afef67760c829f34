package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestConnectionStaysOpenWhileTheNodeWaitsForCallMemory(t *testing.T) {
	calls, errs := make(chan txn.Call, 2), make(chan error, 2)
	server := apitest.StartServerWithMemory(t, apitest.Listen(t), &apitest.Backend{Handle: func(call txn.Call) { calls <- call }}, 1<<20)
	c := connectClient(t, client.Options{Endpoints: []string{server.Address}, AttemptTimeout: time.Minute, MaxAttempts: 1})
	startRead := func() { // It takes the connection's whole share of the memory for large calls.
		read := client.NewTxn()
		for range 1000 {
			read.Get("k")
		}
		c.CommitAsync(read, func(_ *client.Result, err error) { errs <- err })
	}
	startRead()
	first := <-calls
	startRead()
	require.Eventually(t, func() bool { return server.Service.TakeMemoryShortage() > 0 }, 30*time.Second, time.Millisecond)
	time.Sleep(5 * time.Second) // Exceeds the timeout of a ping that follows the second read.
	apitest.CommitCall(first)
	require.NoError(t, <-errs)
	apitest.CommitCall(<-calls)
	require.NoError(t, <-errs)
}
