package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
)

// measureChainRecovery returns how long the replayed trades on one account per group block those accounts
// after the last group has returned. Each region lacks one node, so none has all participants.
func measureChainRecovery(t *testing.T, queueBytes int) (recoveryTime time.Duration) {
	const lastGroup = 3
	chainProfile := newScriptProfile(3, lastGroup+1)
	chainProfile.Settings.QueueBytes, chainProfile.UnrequestedSyncRate = queueBytes, 0
	runScript(t, chainProfile, func(s *script) {
		s.warmUp()
		accounts := []string{s.drawAccount(0), s.drawAccount(1), s.drawAccount(2), s.drawAccount(lastGroup)}
		s.startLoad(s.hosts, 1000, 1500*millisecond, func() txn.Request {
			groups := s.Perm(len(accounts))
			return newTransfer(accounts[groups[0]], accounts[groups[1]])
		}).summarizeCalls()
		for _, h := range s.hosts {
			h.disk.dropUnsynced()
			s.crashHost(h, 0)
		}
		for _, h := range s.hosts {
			if s.layout.GetGroup(h.id) != lastGroup {
				s.restartHost(h)
			}
		}
		s.runFor(10 * time.Second)
		for region := range s.layout.RegionCount {
			s.crashHost(s.getHost(region, region), 0)
		}
		for _, h := range s.getReplicas(lastGroup) {
			s.restartHost(h)
		}
		startTime := s.now
		require.NotNil(t, s.commitWithRetries(newTransfer(accounts...), s.getHost(1, 0), 5*time.Minute, true), "the accounts stay blocked")
		recoveryTime = s.now - startTime
	})
	return recoveryTime
}

func TestSmallQueuesDoNotDelayTheRecoveryOfAChain(t *testing.T) {
	t.Parallel()
	var violation error
	largeQueueTime := measureChainRecovery(t, 64<<20)
	for _, queueMiB := range []int{2, 1} {
		if smallQueueTime := measureChainRecovery(t, queueMiB<<20); smallQueueTime > 2*largeQueueTime {
			violation = fmt.Errorf("the chain resolved in %v with %d MiB of queues and in %v with 64 MiB", smallQueueTime, queueMiB, largeQueueTime)
			break
		}
	}
	knownbug.ExpectFailure(t, "long_chain_recovers_slowly", violation)
}
