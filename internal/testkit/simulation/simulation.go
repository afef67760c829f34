package simulation

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/node"
)

// progressTimeout bounds the simulated time of each step that requires progress.
const progressTimeout = 30 * time.Second

// maxSeedEventCount is about 50 times the events of a long seed.
const maxSeedEventCount = 20_000_000

// minVersionSeedInterval is the distance between the seeds that stay at wire.MinVersion, as a cluster does until its upgrade is finalized.
const minVersionSeedInterval = 3

// Options selects the diagnostics of a run. They do not change its course.
type Options struct {
	Log       io.Writer // Receives the faults, calls and replies, if not nil.
	LogFrames bool      // Also log every delivered frame.
}

// Report describes a finished run.
type Report struct {
	Seed uint64
	// Err is the first violation or panic, with the replay command, or nil.
	Err error
	// Counters sums node.Status.Counters over all processes. The names that
	// begin with "simulator_" count injected faults and client actions.
	Counters      map[string]uint64
	TraceHash     uint64 // Of the time and content of every frame.
	SimulatedTime time.Duration
}

// Run simulates one seed: initialization, perhaps the outage of a group, requests under
// faults, progress with only a quorum, progress with everything healed, and the final checks.
func Run(seed uint64, options Options) Report {
	s := newScheduler(seed)
	s.maxEventCount = maxSeedEventCount
	seedProfile := drawSeedProfile(s, seed)
	seedProfile.ActivatesMaxVersion = seed%minVersionSeedInterval != 0 || seed >= FirstAvailabilitySeed
	seedProfile.FinalizesUpgrade = seed%(2*minVersionSeedInterval) == 0
	c := newCluster(s, seedProfile, options)
	c.logf("seed %d: %+v", seed, c.profile)
	err := c.catchFailure(func() {
		if seed >= FirstAvailabilitySeed {
			c.runAvailabilitySeed()
			return
		}
		if seed >= FirstReplacementSeed {
			c.runReplacementSeed()
			return
		}
		c.feed = newFeedConsumer(c, seed)
		if c.profile.MovesShards {
			c.moves = newShardMoves(c)
		}
		if c.profile.ChangesTopology {
			c.topology = newTopologyChanges(c)
		}
		c.initializeCluster()
		if c.profile.OutageDuration > 0 {
			c.runOutagePhase()
		}
		c.runFaultPhase()
		c.startOperator()
		c.runQuorumPhase()
		c.healCluster()
		c.checkRecovery()
	})
	if err != nil {
		err = fmt.Errorf("seed %d at %v: %w\nreplay: go run ./cmd/forestamp-sim replay %d", seed, c.now, err, seed)
	}
	return Report{Seed: seed, Err: err, Counters: c.counters, TraceHash: c.traceHash, SimulatedTime: c.now}
}

func drawSeedProfile(s *scheduler, seed uint64) profile {
	if seed >= FirstAvailabilitySeed {
		return drawAvailabilityProfile(s)
	}
	if seed >= FirstReplacementSeed {
		return drawReplacementProfile(s)
	}
	runProfile := drawProfile(s)
	if seed%deferralSeedInterval == 0 && runProfile.Layout.GroupCount > 1 {
		runProfile.biasTowardsDeferral(s)
	}
	runProfile.Settings.Tuning.Coordinator.LogsStrictReads = (seed+3)%loggedReadSeedInterval == 0
	runProfile.UsesRanges = seed >= FirstRangeSeed
	runProfile.DeletesPrefixes = runProfile.UsesRanges && seed%(2*DeletionSeedOffset) >= DeletionSeedOffset
	if runProfile.HasAdministrator = seed >= FirstAdministratorSeed && (!runProfile.UsesRanges || seed%8 == 3); runProfile.HasAdministrator { // A command takes several commits.
		runProfile.FaultDuration, runProfile.FaultInterval = runProfile.FaultDuration+3*time.Second, 2*runProfile.FaultInterval
	}
	if seed >= FirstDiscardSeed && (seed < FirstAdministratorSeed || seed%4 == 1) {
		runProfile.LacksSnapshotSpace, runProfile.QuarantineRate = true, discardSeedQuarantineRate
	}
	if seed >= FirstMoveSeed {
		runProfile.biasTowardsMoves(s)
	}
	if seed >= FirstTopologySeed {
		runProfile.biasTowardsTopologyChanges(s)
	}
	return runProfile
}

// catchFailure returns the violation or the panic that ends script, if any.
func (c *cluster) catchFailure(script func()) (err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case violation:
			c.logStatuses()
			err = fmt.Errorf("%s", failure)
		default:
			err = fmt.Errorf("panic: %v\n%s", failure, debug.Stack())
		}
	}()
	script()
	return nil
}

func (c *cluster) requireProgress(goal string, condition func() bool) {
	if !c.runUntil(progressTimeout, condition) {
		c.failf("no progress: expected %s within %v", goal, progressTimeout)
	}
}

func (c *cluster) waitUntilReady() {
	c.requireProgress("every node to be ready and rebuilt", func() bool {
		return isEveryHost(c.listMembers(), func(status node.Status) bool { return status.Ready && !status.Rebuilding })
	})
}

func (c *cluster) initializeCluster() {
	c.waitUntilReady()
	result := c.commitWithRetries(c.workload.newSetup(), c.hosts[0], progressTimeout, false)
	if result == nil {
		c.failf("no progress: expected the first request to commit within %v", progressTimeout)
	}
	if c.recorder.setupPosition = result.Position; c.profile.ActivatesMaxVersion {
		c.activateMaxVersion()
	}
}

func (c *cluster) runFaultPhase() {
	c.logf("fault phase")
	injector := startFaults(c)
	if c.profile.HasAdministrator {
		c.startAdministrator()
	}
	if c.topology != nil {
		c.topology.startDrivers()
		defer func() { c.topology.isOperatorStopped = true }()
	} else if c.moves != nil {
		c.moves.startMovers()
	}
	if c.moves != nil && c.hosts[0].disk.clusterState.GetActiveVersion() >= wire.Version6 {
		injector.scheduleReleases()
	}
	c.runClients(c.now + c.profile.FaultDuration)
	c.runFor(c.profile.FaultDuration)
	injector.stopFaults()
}

func (c *cluster) requireCommit(situation string, h *host) {
	c.finishAdministrator(h)
	result := c.commitWithRetries(c.workload.newProbe(), h, progressTimeout, true)
	if result == nil || !result.IsCommitted() {
		c.failf("no progress: expected a commit %s through node %d within %v, got %v", situation, h.id, progressTimeout, result)
	}
	c.workload.checkAudit(result)
}

// healCluster restores every link and host. Wall clocks may stay wrong.
func (c *cluster) healCluster() {
	c.logf("healed phase")
	c.network.frameFaults, c.network.linkFaults = frameFaults{}, nil
	for _, h := range c.hosts {
		if c.drawBool(0.5) {
			c.correctClock(h)
		}
		c.restartHost(h)
	}
}

// checkRecovery requires every replica to catch up and every call to be
// answered, and then checks the history.
func (c *cluster) checkRecovery() {
	c.waitUntilReady()
	if c.topology != nil {
		c.topology.finishChange()
	}
	if c.moves != nil {
		c.moves.finishMoves()
	}
	members := c.listMembers()
	c.requireCommit("after healing", drawElement(c.scheduler, members...))
	c.clientsStopped = true
	c.requireProgress("a reply to every call", func() bool {
		return !slices.ContainsFunc(members, func(h *host) bool { return h.process.openCallCount > 0 })
	})
	// Any replica may be behind, so the target is what any has decided. An attempt may be answered
	// while another batch keeps its slot undecided.
	target := c.recorder.answeredSlot
	for _, h := range members {
		target = max(target, h.process.node.GetStatus().DecidedSlot)
	}
	c.requireProgress("every replica to resolve all decided slots", func() bool {
		return !slices.ContainsFunc(members, func(h *host) bool { return h.disk.visible.getResolvedSlot() < target })
	})
	if c.alteration == nil {
		c.requireProgress("every replica to confirm all decided slots for the change feed", func() bool {
			return isEveryHost(members, func(status node.Status) bool { return status.ConfirmedSlot >= target })
		})
	}
	c.checkPropagation()
	for _, h := range members {
		c.stopProcess(h.process)
	}
	if c.administrator != nil {
		c.administrator.checkFreezes()
	}
	c.checkDecidedTime()
	c.recorder.checkHistory()
	c.messages.checkReportOrder(c)
	if c.feed != nil {
		c.feed.checkFeed()
	}
	if c.moves != nil {
		c.moves.checkStoredShards()
	}
}
