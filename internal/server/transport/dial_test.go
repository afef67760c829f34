package transport

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/mocknetwork"
)

func (p *peer) getSockets() (primary, bulk *socket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.primary.socket, p.bulk.socket
}

func TestPeerIsReachedWhileLookupsAreSlow(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3, 1)
	host := mocknetwork.AddHost(mocknetwork.Answer{IPs: []string{"127.0.0.1"}, Delay: dialTimeout + 100*time.Millisecond})
	sender := cluster.startNodes()[0]
	sender.SetAddress(1, host.ReplaceHost(cluster.configs[1].Addresses[1]))
	cluster.sendUntilReceived(sender, 1, "after a slow lookup")

	host.SetAnswer(mocknetwork.Answer{Delay: time.Hour})
	waitUntil(t, func() bool {
		require.NoError(t, sender.Probe(t.Context(), 1))
		time.Sleep(100 * time.Millisecond)
		return host.QueryCount.Load() > 1
	})
	require.NoError(t, sender.Probe(t.Context(), 1))
}

func TestLastingDialFailureIsLoggedAtALimitedRate(t *testing.T) {
	var output bytes.Buffer
	cluster := newTestCluster(t, 3, 1)
	cluster.configs[0].Logger = slog.New(slog.NewTextHandler(&output, nil))
	sender := cluster.startNode(0)
	peer := sender.listPeers()[1]
	for now := time.Second; now < firstDialWarningDelay; now += time.Second {
		peer.recordDial(errors.New("restart"), now)
	}
	peer.recordDial(nil, firstDialWarningDelay)
	for now := time.Hour; now < time.Hour+2*dialWarningInterval; now += time.Second {
		peer.recordDial(errors.New("outage"), now)
	}
	require.NotContains(t, output.String(), "restart")
	require.Equal(t, 2, strings.Count(output.String(), "outage"))

	peer.nextDialWarningAt = 1
	sender.SetAddress(1, mocknetwork.AddHost(mocknetwork.Answer{}).Name+":1")
	require.Error(t, sender.Probe(t.Context(), 1))
	require.Contains(t, output.String(), "no such host")
}

// A firewall that has lost its state drops both flows, but only the one with frames notices within 2 s.
func TestIdleBulkConnectionClosesWithTheConnectionForFrames(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3, 1)
	sender := cluster.startNodes()[0]
	cluster.sendUntilReceived(sender, 1, "x")
	var primary, bulk *socket
	waitUntil(t, func() bool {
		sender.DialBulkConnections()
		primary, bulk = sender.listPeers()[1].getSockets()
		return bulk != nil && bulk.countUnacknowledgedBytes() == 0
	})
	primary.close()
	waitUntil(t, func() bool {
		_, bulk = sender.listPeers()[1].getSockets()
		return bulk == nil
	})
}
