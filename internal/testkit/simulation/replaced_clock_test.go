package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// requireRestartedProcessIsExcluded restarts the process of region 0 behind a partition, and replaces it at once.
// After a commit, a writer returns with an old disk, and the earlier process reaches all others with outboundDelay.
func (s replacementScript) requireRestartedProcessIsExcluded(outboundDelay time.Duration, afterReplacement func()) {
	writer, writerDisk := s.writers[0], s.writers[0].disk.cloneDurable()
	s.crashHost(s.replaced, 0)
	s.restartHost(s.replaced)
	s.replaced.replacedPeers = []*host{}
	s.startReplacement(s.replaced, newDisk(), emptyDisk)
	afterReplacement()
	s.waitUntilReady()
	s.isolateHosts(s.minority...)
	s.commitOnce(writer, s.newIncrement())
	s.replaceDisk(writer, writerDisk, oldDisk)
	for _, other := range s.writers[1:] {
		s.replaceDisk(other, newDisk(), emptyDisk)
	}
	s.isolateHosts(s.replaced)
	s.runFor(200 * millisecond) // The frames in flight find no process.
	s.replaced.replacedPeers = s.hosts[1:]
	s.healCluster()
	s.delayOutboundLinks(outboundDelay)
	require.Nil(s.t, s.commitWithRetries(s.newCounterRequest(txn.Get), s.minority[0], 15*time.Second, true), "replicas without the commit answer a read")
	s.requireCommitSurvives(s.hosts[1:])
}

// delayOutboundLinks puts the cluster time of a starting process of region 0 ahead by half of delay.
func (s replacementScript) delayOutboundLinks(delay time.Duration) (remove func()) {
	return s.network.addLinkFault(delay, func(from, _ topology.NodeID) bool { return from == s.replaced.id })
}

func (s replacementScript) hasClaimed() bool {
	return s.replaced.process.claimedIncarnation != 0
}

func (s replacementScript) connectAllExcept(excluded *process) {
	s.connectProcesses(func(from, to *process) bool { return from != excluded && to != excluded })
}

func TestOneWayDelayDoesNotAdmitAReplacedProcess(t *testing.T) {
	for _, delay := range []time.Duration{millisecond, 450 * millisecond, 1700 * millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runReplacementScripts(t, 2, func(s replacementScript) {
				s.initializeCluster()
				s.requireRestartedProcessIsExcluded(delay, func() {})
			})
		})
	}
}

// Cluster time slews by 0.1% toward wall clocks that are 1.5 s ahead, and the clock of the earlier process is 100 ppm slow.
func TestDriftAndSlewingDoNotAdmitAReplacedProcess(t *testing.T) {
	t.Parallel()
	coarseProfile := newScriptProfile(3, 1)
	coarseProfile.FlushDelay = 20 * millisecond
	runScript(t, coarseProfile, func(base *script) {
		s := replacementScript{base, base.hosts[0], base.hosts[1:2], base.hosts[2:]}
		s.runFor(3 * time.Second) // A base clock slews only once it has settled.
		s.requireRestartedProcessIsExcluded(millisecond, func() {
			s.replaced.replaced.clock.setDrift(s.now, -100e-6)
			s.runFor(3 * time.Second)
			for _, h := range s.hosts {
				h.clock.setWallError(s.now, 1500*millisecond)
			}
			s.runFor(20 * time.Minute)
		})
	})
}

func TestMonotonicStepOfTheReplacementDoesNotAdmitAReplacedProcess(t *testing.T) {
	for _, step := range []time.Duration{protocol.MaxClockLead - 200*millisecond, time.Hour} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			runReplacementScripts(t, 2, func(s replacementScript) {
				s.initializeCluster()
				s.requireRestartedProcessIsExcluded(millisecond, func() {
					ordering := &s.replaced.process.runners[protocol.RoleOrdering]
					s.runFor(20 * millisecond)
					ordering.starvedUntil = s.now + time.Second // It reads its fence just after the step.
					s.runFor(time.Second - 20*millisecond)
					require.False(s.t, s.hasClaimed())
					s.replaced.clock.stepMonotonic(s.now, step)
				})
			})
		})
	}
}

// The earlier process obtains a fence, but no peer hears its claim. The replacement then claims again, and commits with the writers.
func TestUnheardClaimDoesNotAdmitAReplacedProcess(t *testing.T) {
	for _, installsSnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("snapshot ", installsSnapshot), func(t *testing.T) {
			runReplacementScripts(t, 2, func(s replacementScript) {
				h, writer := s.replaced, s.writers[0]
				s.initializeCluster()
				writerDisk := writer.disk.cloneDurable()
				s.crashHost(h, 0)
				s.restartHost(h)
				s.startReplacement(h, newDisk(), emptyDisk)
				s.connectAllExcept(h.replaced)
				s.waitUntilReady()
				s.connectAllExcept(h.process)
				s.waitForClaim(h.replaced)
				s.connectAllExcept(h.replaced)
				for _, reader := range s.minority { // This forces an exchange of states.
					s.crashHost(reader, 0)
					s.restartHost(reader)
				}
				s.waitForClaim(h.process)
				s.requireProgress("the votes of the replacement", func() bool { return h.process.node.GetStatus().Voting })
				s.connectProcesses(func(from, to *process) bool {
					return !from.isReplaced() && !to.isReplaced() && max(from.id, to.id) < s.minority[0].id
				})
				require.NotNil(s.t, s.commitWithRetries(s.newCounterRequest(txn.Add), writer, progressTimeout, false))
				s.replaceDisk(writer, writerDisk, oldDisk)
				for _, other := range s.writers[1:] {
					s.replaceDisk(other, newDisk(), emptyDisk)
				}
				if installsSnapshot {
					h.swapProcesses()
					s.installOwnSnapshot(h)
					h.swapProcesses()
				}
				s.runFor(time.Second) // The frames in flight find no process.
				s.healCluster()
				s.connectAllExcept(h.process)
				s.runFor(5 * time.Second)
				s.network.processLinks = nil
				s.requireCommitSurvives(s.hosts[1:])
			})
		})
	}
}

// A starting bare majority follows its lowest wall clock, so the cluster time of the replacement is behind too.
func TestClaimWithAWallClockThatIsBehindExcludesTheEarlierProcess(t *testing.T) {
	for name, test := range map[string]wallErrorCase{
		"an hour":                  {claimantError: -time.Hour, startGap: 2 * time.Second, readerDelay: 3 * time.Second},
		"before 2020":              {claimantError: -30 * 365 * 24 * time.Hour, startGap: 2 * time.Second, readerDelay: 3 * time.Second},
		"under 2 s":                {claimantError: -1900 * millisecond, startGap: 50 * millisecond, readerDelay: time.Second, restartsReader: true},
		"together with the writer": {claimantError: -time.Hour, writerError: -time.Hour, startGap: 50 * millisecond, readerDelay: 3 * time.Second, restartsReader: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkClaimWithWallError(t, test))
		})
	}
}

type wallErrorCase struct {
	claimantError, writerError time.Duration
	startGap                   time.Duration // From the start of the earlier process to that of its replacement.
	readerDelay                time.Duration
	restartsReader             bool // No base clock of the time of the claim then remains.
}

func checkClaimWithWallError(t *testing.T, test wallErrorCase) error {
	c := newCluster(newScheduler(*scriptSeed), newScriptProfile(3, 1), Options{})
	s, writer, reader := replacementScript{&script{c, t}, c.hosts[0], c.hosts[1:2], c.hosts[2:]}, c.hosts[1], c.hosts[2]
	return c.catchFailure(func() {
		s.initializeCluster()
		for _, h := range s.hosts {
			s.crashHost(h, 0)
		}
		s.runFor(10 * time.Second)
		s.restartHost(s.replaced)
		s.runFor(test.startGap)
		s.replaced.replacedPeers = []*host{}
		s.startReplacement(s.replaced, newDisk(), emptyDisk)
		s.replaced.clock.setWallError(s.now, test.claimantError)
		writer.clock.setWallError(s.now, test.writerError)
		s.restartHost(writer)
		s.runFor(test.readerDelay)
		s.restartHost(reader)
		s.waitForAttestation(s.replaced, false) // Nothing else admits the replacement, and the statement is even false.
		s.waitUntilReady()
		writerDisk := writer.disk.cloneDurable()
		s.isolateHosts(reader)
		s.commitOnce(writer, s.newIncrement())
		s.replaceDisk(writer, writerDisk, oldDisk)
		s.isolateHosts(writer)
		if test.restartsReader {
			s.crashHost(reader, 0)
			s.restartHost(reader)
		}
		s.runFor(time.Second)
		s.restartHost(writer)
		s.requireCommitSurvives([]*host{writer, reader})
	})
}

// One peer hears the claim, and the earlier process starts long before a majority has logged it.
func TestStartBetweenAClaimAndItsAdmissionExcludesTheEarlierProcess(t *testing.T) {
	for _, isReaderFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("reader first ", isReaderFirst), func(t *testing.T) {
			t.Parallel()
			c := newCluster(newScheduler(*scriptSeed), newScriptProfile(3, 1), Options{})
			s, writer, reader := replacementScript{&script{c, t}, c.hosts[0], c.hosts[1:2], c.hosts[2:]}, c.hosts[1], c.hosts[2]
			require.NoError(t, c.catchFailure(func() {
				h, first := s.replaced, map[bool]*host{false: writer, true: reader}[isReaderFirst]
				s.initializeCluster()
				writerDisk := writer.disk.cloneDurable()
				s.crashHost(h, 1)
				originalDisk := h.disk
				s.replaceDisk(h, newDisk(), emptyDisk)
				s.restartHost(h)
				claimant := h.process
				connectClaimant := func(peer *host) {
					s.connectProcesses(func(from, to *process) bool {
						return from == claimant && to.id == peer.id || to == claimant && from.id == peer.id
					})
				}
				s.waitForClaim(claimant)
				connectClaimant(first)
				s.runFor(4 * time.Second)
				s.startReplacement(h, originalDisk, oldDisk)
				h.swapProcesses()
				s.runFor(10 * time.Second)
				if isReaderFirst { // Only its log then has the later time.
					s.crashHost(reader, 0)
					s.restartHost(reader)
					s.connectProcesses(func(from, to *process) bool { return from.id != h.id && to.id != h.id })
				} else {
					s.connectAllExcept(h.replaced)
					s.waitUntilReady()
					connectClaimant(writer)
					require.NotNil(t, s.commitWithRetries(s.newCounterRequest(txn.Add), writer, progressTimeout, false))
				}
				s.replaceDisk(writer, writerDisk, oldDisk)
				s.runFor(time.Second)
				s.restartHost(writer)
				s.connectAllExcept(claimant)
				require.Nil(t, s.commitWithRetries(s.newCounterRequest(txn.Get), reader, 15*time.Second, true), "the earlier process completes a quorum")
			}))
		})
	}
}
