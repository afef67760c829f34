package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestNodeThatHearsNothingOfAWorkingGroupIsNotReady(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		s.network.blockLinks(func(from, to topology.NodeID) bool { return s.layout.GetGroup(from) != s.layout.GetGroup(to) })
		s.runFor(5 * time.Second)
		separated := s.getHost(0, 0)
		require.NotNil(t, s.waitForReply(s.sendCall(separated, &call{request: s.newIncrement()})).Err)
		var err error
		if separated.process.node.GetStatus().Ready {
			err = errors.New("the node is ready and refuses the requests of group 1")
		}
		knownbug.ExpectFailure(t, "ready_without_group_contact", err)
	})
}
