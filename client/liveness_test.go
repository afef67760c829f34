package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
)

// throttledConn transfers 1 Mbit/s in each direction, on average since its dial, so that late wake-ups do not add up.
type throttledConn struct {
	net.Conn
	nextReadAt, nextWriteAt time.Time
}

const throttledTimePerByte = 8 * time.Second / 1e6

func waitForTransfer(nextAt *time.Time, byteCount int) {
	*nextAt = nextAt.Add(time.Duration(byteCount) * throttledTimePerByte)
	time.Sleep(time.Until(*nextAt))
}

func (c *throttledConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	waitForTransfer(&c.nextReadAt, byteCount)
	return byteCount, err
}

func (c *throttledConn) Write(data []byte) (int, error) {
	waitForTransfer(&c.nextWriteAt, len(data))
	return c.Conn.Write(data)
}

func TestTransferMayTakeLongerThanConnectionTimeout(t *testing.T) {
	value := make([]byte, txn.MaxValueBytes)
	for name, transaction := range map[string]*Txn{"upload": NewTxn().Put("key", value), "download": NewTxn().Get("key")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := apitest.StartServer(t, apitest.Listen(t), &apitest.Backend{Handle: func(call txn.Call) {
				if call.Request.IsReadOnly() {
					api.Complete(txn.Reply{Token: call.Token, Result: &txn.Result{
						Versions: []txn.KeyVersion{{Key: "key"}}, Operations: []txn.OperationResult{{Found: true, Value: value}},
					}})
				} else {
					apitest.CommitCall(call)
				}
			}})
			c, err := New(Options{
				Endpoints: []string{server.Address}, MaxAttempts: 1, AttemptTimeout: time.Minute,
				Dialer: func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
					return &throttledConn{conn, time.Now(), time.Now()}, err
				},
			})
			require.NoError(t, err)
			defer c.Close()
			_, err = c.Commit(t.Context(), transaction)
			require.NoError(t, err)
		})
	}
}

func TestPongTimeoutCoversTheCallsAheadOfAnUnsentPing(t *testing.T) {
	c, e := &Client{options: Options{AttemptTimeout: time.Minute}}, newEndpoint("node", false)
	e.isConnected = true
	for range 2 { // The sender then blocks in the second message.
		c.enqueueCall(e, &call{body: make([]byte, 2<<20)}, false, 0)
		require.Len(t, c.takeUnsent(e, nil, 0), 1)
	}
	e.sendPing(0, 0)
	require.Equal(t, connectionTimeout+4<<20*maxTransferTimePerByte, c.getPongTimeout(e))
}
