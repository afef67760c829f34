package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

// A step of the monotonic clock adds to the uptime, so the only process of region 0 seems to have started before its predecessor's admission.
func TestProcessWithAnEmptyDiskCompletesTheQuorumAfterAMonotonicStep(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		h := s.hosts[0]
		s.crashHost(h, 0)
		s.restartHost(h)
		s.waitUntilReady()
		s.commitOnce(h, s.newIncrement())
		s.replaceDisk(h, newDisk(), emptyDisk)
		reconnect := s.isolateRegions(0)
		s.restartHost(h)
		s.runFor(time.Second)
		h.clock.stepMonotonic(s.now, time.Minute)
		for _, peer := range s.hosts[1:] {
			s.crashHost(peer, 0)
			s.restartHost(peer)
		}
		s.runFor(time.Second)
		reconnect()
		var violation error
		if s.commitWithRetries(s.newCounterRequest(txn.Get), s.hosts[1], progressTimeout, true) == nil {
			violation = errors.New("the group has no quorum although all its replicas run")
			require.True(t, h.process.node.GetStatus().Replaced)
			s.crashHost(h, 0)
			s.restartHost(h)
		}
		require.Equal(t, 1, s.readCounter(h))
		knownbug.ExpectFailure(t, "clock_error_excludes_process", violation)
	})
}
