package dialer

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/mocknetwork"
)

const testTimeout = 30 * time.Second

var loopbackIPs = []string{"127.0.0.1"}

func openListener(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

func dialAndClose(ctx context.Context, d *Dialer, address string, connectTimeout time.Duration) error {
	conn, err := d.DialAddress(ctx, address, connectTimeout)
	if err != nil {
		return err
	}
	return conn.Close()
}

func TestConnectTimeoutExcludesTheLookup(t *testing.T) {
	t.Parallel()
	host := mocknetwork.AddHost(mocknetwork.Answer{IPs: loopbackIPs, Delay: 1500 * time.Millisecond})
	require.NoError(t, dialAndClose(t.Context(), new(Dialer), host.ReplaceHost(openListener(t)), time.Second))
}

func TestLookupOutlivesItsCallers(t *testing.T) {
	t.Parallel()
	host := mocknetwork.AddHost(mocknetwork.Answer{IPs: loopbackIPs, Delay: time.Second})
	d, address := new(Dialer), host.ReplaceHost(openListener(t))
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		return dialAndClose(ctx, d, address, testTimeout) == nil
	}, testTimeout, time.Millisecond)
}

func TestRedialsShareLookups(t *testing.T) {
	t.Parallel()
	host, d, startedAt := mocknetwork.AddHost(mocknetwork.Answer{IPs: loopbackIPs}), new(Dialer), time.Now()
	for range 1000 {
		_, err := d.ResolveAddress(t.Context(), host.Name+":1")
		require.NoError(t, err)
	}
	require.LessOrEqual(t, int(host.QueryCount.Load()), 1+int(time.Since(startedAt)/minLookupInterval))
}

func TestOnlyAnAnswerReplacesTheLastAddresses(t *testing.T) {
	for name, test := range map[string]struct {
		answer   mocknetwork.Answer
		expected []string
	}{
		"silent":  {mocknetwork.Answer{Delay: time.Hour}, []string{"127.0.0.1:1"}},
		"failing": {mocknetwork.Answer{IsServerFailure: true}, []string{"127.0.0.1:1"}},
		"moved":   {mocknetwork.Answer{IPs: []string{"127.0.0.2"}}, []string{"127.0.0.2:1"}},
		"deleted": {mocknetwork.Answer{}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			host, d := mocknetwork.AddHost(mocknetwork.Answer{IPs: loopbackIPs}), new(Dialer)
			_, err := d.ResolveAddress(ctx, host.Name+":1")
			require.NoError(t, err)
			host.SetAnswer(test.answer)
			time.Sleep(minLookupInterval)
			if next := d.getLookup(host.Name); test.answer.Delay == 0 {
				<-next.done
			}
			addresses, err := d.ResolveAddress(ctx, host.Name+":1")
			require.Equal(t, test.expected, addresses)
			require.Equal(t, name == "failing" || name == "deleted", err != nil, "error: %v", err)
		})
	}
}

func TestErrorNamesEachAddress(t *testing.T) {
	t.Parallel()
	address := mocknetwork.AddHost(mocknetwork.Answer{IPs: []string{"127.0.0.2", "127.0.0.3"}}).ReplaceHost(openListener(t))
	err := dialAndClose(t.Context(), new(Dialer), address, time.Second)
	require.ErrorContains(t, err, "127.0.0.2")
	require.ErrorContains(t, err, "127.0.0.3")
}

func TestBackoffDoublesAndIsRandom(t *testing.T) {
	backoff, distinctDelays := Backoff{Min: time.Second, Max: 3 * time.Second}, map[time.Duration]bool{}
	for range 100 {
		for _, bound := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 3 * time.Second} {
			delay := backoff.GetNextDelay()
			require.True(t, delay >= bound/2 && delay <= bound, "delay is %v, expected %v to %v", delay, bound/2, bound)
			distinctDelays[delay] = true
		}
		backoff.Reset()
	}
	require.Greater(t, len(distinctDelays), 100)
}
