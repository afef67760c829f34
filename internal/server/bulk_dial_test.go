package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/ordering"
)

// The stamp of a node's first large write leaves no time for a dial. The peers run
// no replica, so they dial nothing and request no records.
func TestIdleReplicaOpensItsBulkConnections(t *testing.T) {
	const connectionsPerPeer = 2 // Primary and bulk.
	servers := openConnectedServers(t)
	s := servers[0]
	r, err := newReplica(s, ordering.Standing{})
	require.NoError(t, err)
	s.replica.Store(r)
	defer r.stopWorkers()
	s.background.Go(func() { assert.NoError(t, r.runLoop(s.replicaContext)) })
	defer s.background.Wait()
	defer s.fail(nil)
	require.Eventually(t, func() bool {
		return s.transport.GetStats().ConnectionCount == connectionsPerPeer*(len(servers)-1)
	}, time.Minute, 10*time.Millisecond)
}
