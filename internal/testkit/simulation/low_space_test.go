package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Otherwise puts would take the last block of the remaining majority, which could then commit no deletion.
func TestPutsStayRefusedWhileOneOfTwoFullReplicasIsDown(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		h := s.hosts[0]
		commitRequest := func(request txn.Request) *txn.Error {
			return s.waitForReply(s.sendCall(h, &call{request: s.newRequest(request, h)})).Err
		}
		setLowOnSpace := func(replica int, isLow bool) {
			s.hosts[replica].process.postInput(protocol.RoleNetwork, protocol.LowOnSpace(isLow))
			s.runFor(2 * time.Second)
		}
		setLowOnSpace(1, true)
		setLowOnSpace(2, true)
		require.NotNil(t, commitRequest(newLargePut("key", 1)))

		s.crashHost(s.hosts[2], 0)
		s.runFor(5 * time.Second)
		require.NotNil(t, commitRequest(newLargePut("key", 1)))
		require.Nil(t, commitRequest(txn.Request{Operations: []txn.Operation{{Kind: txn.Delete, Key: "key"}}}))

		setLowOnSpace(1, false)
		require.Nil(t, commitRequest(newLargePut("key", 1)))
	})
}

// The full replica is in every remaining majority, so its flushes, and then its vote log, would stop the group.
func TestPutsAreRefusedWhileOneReplicaIsDownAndAnotherIsFull(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		h := s.hosts[0]
		s.hosts[1].process.postInput(protocol.RoleNetwork, protocol.LowOnSpace(true))
		s.crashHost(s.hosts[2], 0)
		s.runFor(5 * time.Second)
		refusal := s.waitForReply(s.sendCall(h, &call{request: s.newIncrement()})).Err
		require.NotNil(t, refusal)
		require.Contains(t, refusal.Message, "nearly full")
		s.commitOnce(h, s.newRequest(txn.Request{Operations: []txn.Operation{{Kind: txn.Delete, Key: "key"}}}, h))

		s.restartHost(s.hosts[2])
		s.runFor(5 * time.Second)
		s.commitOnce(h, s.newIncrement())
	})
}

func TestFullReplicaAndABlockedLinkCauseNoRefusal(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		s.hosts[1].process.postInput(protocol.RoleNetwork, protocol.LowOnSpace(true))
		defer s.network.blockLinks(func(from, to topology.NodeID) bool { return from != 0 && to != 0 })()
		s.measureMaxLatency(s.hosts[:1], 100*millisecond, 8*time.Second)
	})
}

func TestIsolationOfAFullReplicaCausesNoRefusal(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		s.hosts[1].process.postInput(protocol.RoleNetwork, protocol.LowOnSpace(true))
		s.scheduleEvent(5*time.Second, s.isolateRegions(1))
		// One link returns later than the other.
		s.scheduleEvent(5500*millisecond, s.network.blockLinks(func(from, to topology.NodeID) bool { return from != 0 && to != 0 }))
		s.measureMaxLatency(s.hosts[:1], 100*millisecond, 8*time.Second)
	})
}
