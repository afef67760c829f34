package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/transport"
)

// The stamp of a node's first large write leaves no time for a dial. The peers run
// no replica, so they dial nothing and request no records.
func TestIdleReplicaOpensItsBulkConnections(t *testing.T) {
	const connectionsPerPeer = 2 // Primary and bulk.
	hosts, listeners := hosttest.NewGroup(t)
	d := openDriver(t, hosts[0])
	hosttest.OpenTransport(t, d.Host, transport.Config{Listener: listeners[0], HandleFrame: d.HandleFrame})
	for index := 1; index < len(hosts); index++ {
		hosttest.OpenTransport(t, hosts[index], transport.Config{Listener: listeners[index]})
	}
	r, err := newReplica(d, new(node.Status))
	require.NoError(t, err)
	d.replica.Store(r)
	defer r.stopWorkers()
	d.Background.Go(func() { assert.NoError(t, r.runLoop(d.ReplicaContext)) })
	defer d.Background.Wait()
	defer d.Fail(nil)
	require.Eventually(t, func() bool {
		return d.Transport.GetStats().ConnectionCount == connectionsPerPeer*(len(hosts)-1)
	}, time.Minute, 10*time.Millisecond)
}
