package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// replacementScript replaces the process of region 0 while it keeps running. The replacement commits with
// the writers, a bare majority, and the earlier process then reaches the others.
type replacementScript struct {
	*script
	replaced          *host
	writers, minority []*host
}

// runReplacementScripts calls body before any process has started. The seeds vary the order of the incarnations.
func runReplacementScripts(t *testing.T, seedCount uint64, body func(s replacementScript)) {
	for _, regionCount := range []int{3, 5} {
		for seed := range seedCount {
			t.Run(fmt.Sprintf("%d regions, seed %d", regionCount, seed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(newScheduler(*scriptSeed+seed), newScriptProfile(regionCount, 1), Options{})
				require.NoError(t, c.catchFailure(func() {
					body(replacementScript{&script{c, t}, c.hosts[0], c.hosts[1 : regionCount/2+1], c.hosts[regionCount/2+1:]})
					c.checkRecovery()
				}))
			})
		}
	}
}

func (s replacementScript) isolateHosts(hosts ...*host) (remove func()) {
	var regions []int
	for _, h := range hosts {
		regions = append(regions, s.layout.GetRegion(h.id))
	}
	return s.isolateRegions(regions...)
}

// commitWithReplacement leaves the minority and the earlier process cut off.
func (s replacementScript) commitWithReplacement(replacement *disk, loss writeLoss) {
	s.replaced.replacedPeers, s.network.linkFaults = []*host{}, nil
	s.startReplacement(s.replaced, replacement, loss)
	if s.waitUntilReady(); s.ledgers[0].writes == nil {
		s.initializeCluster()
	}
	s.isolateHosts(s.minority...)
	s.commitOnce(s.writers[0], s.newIncrement())
}

func (s replacementScript) requireCommitSurvives(peers []*host) {
	s.requireNoStaleRead(peers)
	require.Equal(s.t, 1, s.readCounter(s.minority[0]))
}

// requireNoStaleRead connects the earlier process to peers alone, and later stops it and heals the cluster.
func (s replacementScript) requireNoStaleRead(peers []*host) {
	s.replaced.replacedPeers, s.network.linkFaults = peers, nil
	s.isolateHosts(append(slices.Clone(peers), s.replaced)...)
	require.Nil(s.t, s.commitWithRetries(s.newCounterRequest(txn.Get), s.minority[0], 6*time.Second, true), "replicas without the commit answer a read")
	(&faultInjector{cluster: s.cluster}).stopReplacedProcess(s.replaced)
	s.healCluster()
}

func TestUnheardProcessOfInitIsNotTrustedAfterItsReplacement(t *testing.T) {
	runReplacementScripts(t, 6, func(s replacementScript) {
		s.isolateHosts(s.replaced)
		s.runFor(2 * time.Second)
		s.commitWithReplacement(newDisk(), emptyDisk)
		s.requireCommitSurvives(s.minority)
	})
}

func TestSnapshotDoesNotKeepAReplacedProcessTrusted(t *testing.T) {
	runReplacementScripts(t, 2, func(s replacementScript) {
		s.initializeCluster()
		for range 2 { // The second would outrank the replacement whatever the random bits.
			copying := s.replaced.process
			s.network.linkFaults = nil
			copying.startSnapshot([]topology.NodeID{s.writers[0].id})
			s.isolateHosts(s.replaced)
			s.requireProgress("the end of the copy", func() bool { return s.replaced.process != copying && isRebuilt(s.replaced) })
		}
		s.commitWithReplacement(newDisk(), emptyDisk)
		s.requireCommitSurvives(s.minority)
	})
}

func TestCommitOfAReplacementSurvivesOneMoreLostDisk(t *testing.T) {
	for name, test := range map[string]struct {
		restartCount                int // Of the earlier process, while it is cut off.
		replacementLoss, writerLoss writeLoss
	}{
		"empty writer":                         {0, emptyDisk, emptyDisk},
		"old writer":                           {0, emptyDisk, oldDisk},
		"unheard restarts":                     {2, emptyDisk, emptyDisk},
		"unheard restarts and copy":            {2, oldDisk, emptyDisk},
		"unheard restart and old writer":       {1, emptyDisk, oldDisk},
		"unheard restart, copy and old writer": {1, oldDisk, oldDisk},
	} {
		t.Run(name, func(t *testing.T) {
			runReplacementScripts(t, 1, func(s replacementScript) {
				s.initializeCluster()
				createDisk := func(h *host, loss writeLoss) *disk {
					if loss == oldDisk {
						return h.disk.cloneDurable()
					}
					return newDisk()
				}
				writer := s.writers[0]
				replacementDisk, writerDisk := createDisk(s.replaced, test.replacementLoss), createDisk(writer, test.writerLoss)
				s.isolateHosts(s.replaced)
				for range test.restartCount {
					s.crashHost(s.replaced, 0)
					s.restartHost(s.replaced)
					s.runFor(100 * millisecond)
				}
				s.commitWithReplacement(replacementDisk, test.replacementLoss)
				require.True(s.t, s.canLoseWrites(writer, test.writerLoss))
				s.replaceDisk(writer, writerDisk, test.writerLoss)
				s.isolateHosts(writer)
				s.runFor(time.Second) // The frames in flight find no process.
				s.restartHost(writer)
				s.requireNoStaleRead(append([]*host{writer}, s.minority...))
				if len(s.hosts) == 3 && test.writerLoss == emptyDisk { // The earlier process has ended the trust of its replacement.
					s.startOperator()
				}
				require.Equal(s.t, 1, s.readCounter(s.minority[0]))
			})
		})
	}
}

func TestDiskThatIsLostAfterTheLastAdmissionCompletesTheQuorumOnceAttested(t *testing.T) {
	for name, loss := range map[string]writeLoss{"empty": emptyDisk, "old": oldDisk} {
		t.Run(name, func(t *testing.T) {
			runReplacementScripts(t, 1, func(s replacementScript) {
				s.initializeCluster()
				lostDisk := newDisk()
				if loss == oldDisk {
					lostDisk = s.replaced.disk.cloneDurable()
				}
				s.crashHost(s.replaced, 0)
				s.restartHost(s.replaced)
				s.waitUntilReady()
				s.commitOnce(s.replaced, s.newIncrement())
				s.replaceDisk(s.replaced, lostDisk, loss)
				s.isolateHosts(s.replaced)
				s.restartHost(s.replaced)
				s.runFor(5 * time.Second) // The others decide slots long after its start.
				if len(s.hosts) == 5 {
					s.replaceDisk(s.hosts[1], newDisk(), emptyDisk)
				}
				for _, h := range s.hosts[1:] {
					s.crashHost(h, 0)
				}
				s.healCluster()
				s.requireWaitForOperator(s.hosts[:len(s.hosts)/2]...)
				s.attestWaitingNodes(false)
				require.Equal(s.t, 1, s.readCounter(s.replaced))
			})
		})
	}
}

// The monotonic clock of the earlier process nearly stands still, so it seems to have started after its replacement.
func TestRestartedProcessWithAStoppedClockCountsInNoQuorum(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkProcessWithStoppedClock(t, 0))
	require.NoError(t, checkProcessWithStoppedClock(t, time.Hour))
}

// checkProcessWithStoppedClock returns an error if a replaced process, which started with wallError, completes a quorum.
func checkProcessWithStoppedClock(t *testing.T, wallError time.Duration) error {
	c := newCluster(newScheduler(*scriptSeed), newScriptProfile(3, 1), Options{})
	s, writer, reader := replacementScript{&script{c, t}, c.hosts[0], c.hosts[1:2], c.hosts[2:]}, c.hosts[1], c.hosts[2]
	require.NoError(t, c.catchFailure(func() {
		s.initializeCluster()
		writerDisk := writer.disk.cloneDurable()
		s.isolateHosts(s.replaced)
		s.crashHost(s.replaced, 0)
		s.replaced.clock.setWallError(s.now, wallError)
		s.restartHost(s.replaced)
		earlierClock := s.replaced.clock
		earlierClock.setDrift(s.now, -0.999)
		s.scheduleEvent(0, func() { // That of the replacement.
			s.replaced.clock.setDrift(s.now, 0)
			s.replaced.clock.setWallError(s.now, 0)
		})
		s.commitWithReplacement(newDisk(), emptyDisk)
		earlierClock.setDrift(s.now, 0)
		s.replaceDisk(writer, writerDisk, oldDisk)
		s.isolateHosts(writer)
		s.runFor(time.Second)
		s.restartHost(writer)
		s.replaced.replacedPeers, s.network.linkFaults = []*host{writer, reader}, nil
	}))
	return c.catchFailure(func() {
		if s.commitWithRetries(s.newCounterRequest(txn.Get), reader, 10*time.Second, true) != nil {
			c.failf("replicas without the commit answer a read")
		}
	})
}

// The reader is cut off after it has logged the claim, and before the replacement is trusted.
func TestPeerThatOnlyLoggedTheClaimExcludesTheEarlierProcess(t *testing.T) {
	t.Parallel()
	c := newCluster(newScheduler(*scriptSeed), newScriptProfile(3, 1), Options{})
	s, writer, reader := replacementScript{&script{c, t}, c.hosts[0], c.hosts[1:2], c.hosts[2:]}, c.hosts[1], c.hosts[2]
	require.NoError(t, c.catchFailure(func() {
		s.initializeCluster()
		writerDisk := writer.disk.cloneDurable()
		s.isolateHosts(s.replaced)
		s.crashHost(s.replaced, 0)
		s.restartHost(s.replaced)
		s.runFor(2 * time.Second)
		s.replaced.replacedPeers, s.network.linkFaults = []*host{}, nil
		s.startReplacement(s.replaced, newDisk(), emptyDisk)
		s.runFor(time.Second)
		require.False(t, s.replaced.process.node.GetStatus().Voting)
		s.replaced.process.pausedUntil = s.now + 2*time.Second
		s.runFor(2*time.Second - millisecond)
		s.isolateHosts(reader)
		s.requireProgress("the rebuild", func() bool { return isRebuilt(s.replaced) })
		s.commitOnce(writer, s.newIncrement())
		s.replaceDisk(writer, writerDisk, oldDisk)
		s.isolateHosts(writer)
		s.runFor(time.Second)
		s.restartHost(writer)
		s.requireCommitSurvives([]*host{writer, reader})
		c.checkRecovery()
	}))
}

// One of the pauses begins while the fence of the earlier process is in flight, so it claims after its replacement has.
func TestClaimWithAnOutdatedFenceCountsInNoQuorum(t *testing.T) {
	for uptime := 50 * millisecond; uptime <= 400*millisecond; uptime += 50 * millisecond {
		t.Run(fmt.Sprint("pause after ", uptime), func(t *testing.T) {
			t.Parallel()
			c := newCluster(newScheduler(*scriptSeed), newScriptProfile(3, 1), Options{})
			s, writer, reader := replacementScript{&script{c, t}, c.hosts[0], c.hosts[1:2], c.hosts[2:]}, c.hosts[1], c.hosts[2]
			require.NoError(t, c.catchFailure(func() {
				s.initializeCluster()
				writerDisk := writer.disk.cloneDurable()
				s.crashHost(s.replaced, 0)
				s.restartHost(s.replaced)
				s.runFor(uptime)
				resumesAt := s.now + 15*time.Second
				s.replaced.process.pausedUntil = resumesAt
				s.runFor(time.Second)
				s.commitWithReplacement(newDisk(), emptyDisk)
				s.replaceDisk(writer, writerDisk, oldDisk)
				s.isolateHosts(writer)
				require.Less(t, s.now+time.Second, resumesAt)
				s.runFor(resumesAt - s.now)
				s.restartHost(writer)
				s.replaced.replacedPeers, s.network.linkFaults = []*host{writer}, nil
				s.isolateHosts(reader)
				s.runFor(5 * time.Second)
				s.requireCommitSurvives([]*host{writer, reader})
				c.checkRecovery()
			}))
		})
	}
}
