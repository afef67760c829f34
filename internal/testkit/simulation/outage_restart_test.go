package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A list of 16,000 partitions is repeated only once per second.
func TestBlockedPartitionIsRefusedAcrossRestarts(t *testing.T) {
	const keysPerRequest = 200
	for name, test := range map[string]struct {
		group, replicaCount, requestCount int
		downtime                          time.Duration
	}{
		"whole group":                        {0, 3, 0, 0},
		"whole group after its list expired": {0, 3, 80, 3 * time.Second},
		"majority":                           {0, 2, 80, 3 * time.Second},
		"one replica":                        {0, 1, 80, 3 * time.Second},
		"replica of another group":           {2, 1, 80, 0},
	} {
		runCase(t, name, func(t *testing.T) {
			nearbyProfile := newScriptProfile(3, 3)
			for from := range 3 {
				for to := range 3 {
					nearbyProfile.Delays[from][to] = min(nearbyProfile.Delays[from][to], millisecond)
				}
			}
			nearbyProfile.Settings.QueueBytes = 176 << 20
			runScript(t, nearbyProfile, func(s *script) {
				s.warmUp()
				failed := s.getReplicas(1)[1:]
				for _, h := range failed {
					s.crashHost(h, 0)
				}
				s.sendCall(s.hosts[0], &call{request: s.newIncrement()})
				for range test.requestCount {
					keys := []string{s.getGroupKey(1)}
					for range keysPerRequest {
						keys = append(keys, s.drawAccount(0))
					}
					s.sendCall(s.hosts[0], &call{request: s.newRequest(newTransfer(keys...), s.hosts[0])})
				}
				s.runFor(5 * time.Second)
				otherKey := s.drawAccount(0)
				for range 3 {
					restarted := s.getReplicas(test.group)[:test.replicaCount]
					for _, h := range restarted {
						s.crashHost(h, 0)
					}
					s.runFor(test.downtime)
					for _, h := range restarted {
						s.restartHost(h)
					}
					// Each round ends in another part of the list's period.
					for end := s.now + 3300*millisecond; s.now < end; s.runFor(25 * millisecond) {
						for _, h := range s.excludeHosts(failed...) {
							s.sendCall(h, &call{request: s.newRequest(newTransfer(otherKey, s.getGroupKey(0)), h)})
						}
					}
					// A replica that installs a snapshot loses its calls, so the timeout allows a retry.
					for _, h := range s.excludeHosts(failed...) {
						require.NotNil(t, s.commitWithRetries(newTransfer(otherKey, s.drawAccount(2)), h, 5*time.Second, true), "node %d", h.id)
					}
				}
			})
		})
	}
}

// With two groups, the last node of the failed one reaches other regions only through its local replica of the other.
func TestLastNodeOfAFailedGroupRefusesABlockedPartitionAfterItReconnects(t *testing.T) {
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		s.warmUp()
		survivor, restarted, otherKey := s.getReplicas(1)[0], s.getReplicas(0)[0], s.drawAccount(0)
		for _, h := range s.getReplicas(1)[1:] {
			s.crashHost(h, 0)
		}
		s.sendCall(restarted, &call{request: s.newIncrement()})
		s.runFor(5 * time.Second)
		s.crashHost(restarted, 0)
		s.runFor(5 * time.Second)
		s.restartHost(restarted)
		for end := s.now + 5*time.Second; s.now < end; s.runFor(25 * millisecond) {
			s.sendCall(survivor, &call{request: s.newRequest(newTransfer(otherKey, s.getGroupKey(0)), survivor)})
		}
		require.NotNil(t, s.commitWithRetries(newTransfer(otherKey, s.drawAccount(0)), restarted, 5*time.Second, true))
	})
}
