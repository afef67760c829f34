package localclustertest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

// WaitTimeout only ends a test that hangs. No test depends on the machine's speed.
const WaitTimeout = 2 * time.Minute

const coresPerIntensiveTest = 8

// Cluster is a cluster whose additional operations fail the test on an error.
type Cluster struct {
	*localcluster.Cluster
	T *testing.T
}

// StartParallel is Start with a round trip of 20 ms between regions. The test
// then mostly waits, so it runs in parallel with the others.
func StartParallel(t *testing.T, options localcluster.Options) *Cluster {
	t.Parallel()
	return startWithRoundTrips(t, options)
}

// StartIntensive is StartParallel for a test that saturates the processors. At most one
// such test runs per coresPerIntensiveTest, in all test processes of the checkout together.
func StartIntensive(t *testing.T, options localcluster.Options) *Cluster {
	t.Parallel()
	lockCount, directory := max(runtime.GOMAXPROCS(0)/coresPerIntensiveTest, 1), filepath.Dir(BuildBinary(t))
	for index := 0; ; index++ {
		lock, err := os.Create(filepath.Join(directory, fmt.Sprintf("intensive%d.lock", index%lockCount)))
		require.NoError(t, err)
		if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			t.Cleanup(func() { require.NoError(t, lock.Close()) })
			return startWithRoundTrips(t, options)
		}
		require.ErrorIs(t, err, syscall.EWOULDBLOCK)
		require.NoError(t, lock.Close())
		time.Sleep(100 * time.Millisecond)
	}
}

func startWithRoundTrips(t *testing.T, options localcluster.Options) *Cluster {
	for first := range options.RegionCount {
		for second := range first {
			options.Emulation.Network.SetRTT(first, second, 20*time.Millisecond)
		}
	}
	return &Cluster{Start(t, options), t}
}

// NewTimeoutContext returns a context that ends after WaitTimeout or with the test.
func (c *Cluster) NewTimeoutContext() context.Context {
	ctx, cancel := context.WithTimeout(c.T.Context(), WaitTimeout)
	c.T.Cleanup(cancel)
	return ctx
}

// WaitUntil polls condition for at most WaitTimeout.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.T.Helper()
	for deadline := time.Now().Add(WaitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.NoError(c.T, c.Err())
		require.True(c.T, time.Now().Before(deadline), "timeout while waiting for %s", description)
	}
}

// RequireReady is WaitUntilReady with WaitTimeout.
func (c *Cluster) RequireReady() {
	c.T.Helper()
	require.NoError(c.T, c.WaitUntilReady(c.NewTimeoutContext()))
}

// ConnectClient returns a client of region that is closed when the test ends.
func (c *Cluster) ConnectClient(region int) *client.Client {
	c.T.Helper()
	regionClient, err := client.New(client.Options{Endpoints: c.GetEndpoints(region), TLS: c.GetClientTLSConfig()})
	require.NoError(c.T, err)
	c.T.Cleanup(regionClient.Close)
	return regionClient
}

// HasFailureCause reports whether a fault of the test, a starting node or a stall of the host can explain the failure of a call from startTime.
func (c *Cluster) HasFailureCause(startTime time.Time) bool {
	return c.HasFault() || HasHostStalled(startTime)
}

// RetryCommit gives transaction the attempts of a client with default options. It repeats a retryable error beyond those, for at most WaitTimeout,
// only after a fault or a stall of the host, and keeps the request ID once the outcome is unknown. Any goroutine may call it.
func (c *Cluster) RetryCommit(committer *client.Client, transaction *client.Txn) (*client.Result, error) {
	attempt, attemptCount, startTime, hasCause := *transaction, 0, time.Now(), c.HasFault()
	for backoff := 100 * time.Millisecond; ; backoff = min(2*backoff, time.Second) {
		result, err := committer.Commit(c.T.Context(), &attempt)
		failure, isFailure := errors.AsType[*client.Error](err)
		if !isFailure || !failure.IsRetryable() || c.T.Context().Err() != nil || c.Err() != nil || time.Since(startTime) > WaitTimeout {
			return result, err
		}
		hasCause = hasCause || c.HasFailureCause(startTime)
		if attemptCount += 1 + failure.RetryCount; attemptCount >= client.DefaultMaxAttempts && !hasCause {
			return nil, fmt.Errorf("%d attempts have failed without a fault or a stall of the host: %w", attemptCount, err)
		}
		if c.T.Logf("repeating a commit after %d attempts, HasFault=%v: %v", attemptCount, c.HasFault(), err); failure.OutcomeUnknown {
			attempt.ID = failure.RequestID
		}
		time.Sleep(max(failure.RetryAfter, backoff))
	}
}

// RequireCommit requires that RetryCommit commits transaction.
func (c *Cluster) RequireCommit(committer *client.Client, transaction *client.Txn) *client.Result {
	c.T.Helper()
	result, err := c.RetryCommit(committer, transaction)
	require.NoError(c.T, err)
	require.True(c.T, result.IsCommitted())
	return result
}

// GetPage requests path from the HTTP address of node, with TLS unless tlsConfig is nil.
func (c *Cluster) GetPage(node topology.NodeID, tlsConfig *tls.Config, path string) (statusCode int, body string) {
	c.T.Helper()
	return c.GetPageAt(c.GetConfig().Nodes[node].HTTPAddress, tlsConfig, path)
}

// GetPageAt is GetPage for any address.
func (c *Cluster) GetPageAt(address string, tlsConfig *tls.Config, path string) (statusCode int, body string) {
	c.T.Helper()
	scheme := "http://"
	if tlsConfig != nil {
		scheme = "https://"
	}
	httpClient := http.Client{Timeout: WaitTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	response, err := httpClient.Get(scheme + address + path)
	require.NoError(c.T, err)
	content, err := io.ReadAll(response.Body)
	require.NoError(c.T, err)
	require.NoError(c.T, response.Body.Close())
	return response.StatusCode, string(content)
}

// GetMetric returns the value of a series that node must serve.
func (c *Cluster) GetMetric(node topology.NodeID, series string) float64 {
	c.T.Helper()
	_, body := c.GetPage(node, c.GetClientTLSConfig(), "/metrics")
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.+)$`).FindStringSubmatch(body)
	require.NotNil(c.T, match, "series %s is absent", series)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(c.T, err)
	return value
}

// ReadLog returns the output of all processes of node.
func (c *Cluster) ReadLog(node topology.NodeID) string {
	c.T.Helper()
	log, err := os.ReadFile(c.GetNode(node).GetLogFile())
	require.NoError(c.T, err)
	return string(log)
}
