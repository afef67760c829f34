package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
)

// separateGroups blocks every link between the groups of each pair.
func (s *script) separateGroups(pairs ...[2]int) (remove func()) {
	return s.network.blockLinks(func(from, to topology.NodeID) bool {
		for _, pair := range pairs {
			if link := [2]int{s.layout.GetGroup(from), s.layout.GetGroup(to)}; link == pair || link == [2]int{pair[1], pair[0]} {
				return true
			}
		}
		return false
	})
}

// requireReadiness requires the readiness of hosts to equal isReady throughout duration.
func (s *script) requireReadiness(hosts []*host, isReady bool, duration time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(10 * millisecond) {
		for _, h := range hosts {
			require.Equal(s.t, isReady, h.process.node.GetStatus().Ready, "node %d at %v", h.id, s.now)
		}
	}
}

func TestNodeThatHearsNothingOfAWorkingGroupIsNotReady(t *testing.T) {
	t.Parallel()
	for name, isBlocked := range map[string]func(fromRegion, toRegion int) bool{
		"through its region":    func(int, int) bool { return false },
		"through its group":     func(fromRegion, toRegion int) bool { return fromRegion != 2 || toRegion != 2 },
		"through a direct link": func(fromRegion, toRegion int) bool { return fromRegion == toRegion },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, newScriptProfile(3, 3), func(s *script) {
				reconnect := s.separateGroups([2]int{0, 1})
				s.network.blockLinks(func(from, to topology.NodeID) bool { // Between groups 0 and 2.
					return s.layout.GetGroup(from)+s.layout.GetGroup(to) == 2 && s.layout.GetGroup(from) != 1 &&
						isBlocked(s.layout.GetRegion(from), s.layout.GetRegion(to))
				})
				s.runFor(5 * time.Second)
				s.requireReadiness(slices.Concat(s.getReplicas(0), s.getReplicas(1)), false, 3*time.Second)
				refused := s.sendCall(s.getHost(0, 0), &call{request: s.newIncrement()})
				require.ErrorContains(t, s.waitForReply(refused).Err, "cannot reach replica group 1")
				s.requireReadiness(s.getReplicas(2), true, time.Second)
				reconnect()
				s.waitUntilReady()
				s.commitOnce(s.getHost(0, 0), s.newIncrement())
			})
		})
	}
}

// Nodes cannot tell the crash of a group from its isolation, and serve the other groups in both.
func TestOutageOfAWholeGroupLeavesTheOtherNodesReady(t *testing.T) {
	t.Parallel()
	for name, startOutage := range map[string]func(*script){
		"isolation": func(s *script) { s.separateGroups([2]int{0, 1}, [2]int{1, 2}) },
		"crash": func(s *script) {
			for _, h := range s.getReplicas(1) {
				s.crashHost(h, 0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, newScriptProfile(3, 3), func(s *script) {
				s.runFor(2 * time.Second)
				startOutage(s)
				s.requireReadiness(slices.Concat(s.getReplicas(0), s.getReplicas(2)), true, 8*time.Second)
			})
		})
	}
}

// Group 0 receives the same messages as after the crash of group 1.
func TestNodeThatCannotHearOfAWorkingGroupIsNotReady(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		s.runFor(2 * time.Second)
		reconnect := s.separateGroups([2]int{0, 1})
		s.runFor(5 * time.Second)
		refused := s.sendCall(s.getHost(0, 0), &call{request: s.newSourceIncrement()})
		require.NotNil(t, s.waitForReply(refused).Err)
		s.commitOnce(s.getHost(0, 1), s.newSourceIncrement())
		var violation error
		if s.getHost(0, 0).process.node.GetStatus().Ready {
			violation = errors.New("a ready node refuses a request that another node commits")
		}
		knownbug.ExpectFailure(t, "ready_without_group_contact", violation)
		reconnect()
	})
}
