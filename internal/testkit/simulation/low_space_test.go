package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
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
