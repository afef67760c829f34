package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// cluster is the whole simulated system.
type cluster struct {
	*scheduler
	options       Options
	profile       profile
	layout        topology.Layout // That of init, with every added group as a joining one.
	network       *network
	hosts         []*host
	ledgers       []*ledger
	messages      *messageLedger
	recorder      *recorder
	workload      *workload
	administrator *administrator   // Nil in most runs.
	moves         *shardMoves      // Nil in most runs.
	topology      *topologyChanges // Nil in most runs.
	feed          *feedConsumer    // Nil in scripted runs.
	// statesByEpoch holds the committed cluster states that anyone has seen.
	statesByEpoch map[uint64]*clusterstate.State
	alteration    *alteration // Nil until alterValue.
	// observeEnvelope, if set, is called for every output of a role.
	observeEnvelope func(p *process, output *protocol.Envelope)

	skipsChecks    bool // See stopChecks.
	clientsStopped bool // No further call is sent.
	holdsSnapshots bool // No copy of a snapshot ends.
	// deletableSlots holds, by group, the highest slot whose records a node has been permitted to delete although the group may have needed them.
	deletableSlots map[int]state.Slot

	counters  map[string]uint64 // Of the simulator and of the stopped processes.
	traceHash uint64
}

// writeLoss classifies a replica under the fault model.
type writeLoss uint8

const (
	noLoss writeLoss = iota
	emptyDisk
	oldDisk
)

// host is the machine of one node ID.
type host struct {
	id      topology.NodeID
	clock   *hostClock
	disk    *disk
	process *process // Nil while down.

	// resolvedSlot is the highest that the host has durably resolved. A lost disk counts until the rebuild ends.
	resolvedSlot state.Slot

	backups []*disk // Earlier copies of disk.
	loss    writeLoss
	// hasEverLostWrites stays set after the rebuild that clears loss.
	hasEverLostWrites bool
	claims            []ownerClaim // Of all its disks.
	// lostThrough is the highest slot for which a replaced process may have voted.
	lostThrough state.Slot

	// replaced is an earlier process that still runs on its own disk and receives
	// replacedShare of the frames for id.
	replaced      *process
	replacedShare float64
	// replacedPeers, if not nil, are the hosts that exchange frames with replaced instead of process.
	replacedPeers []*host
	// sendsToAllPeers lets the frames of both processes reach every peer, whichever one that peer sends to.
	sendsToAllPeers bool
	// isReplacedExempt is set if replaced does not count against the fault model; see replacementInjector.
	isReplacedExempt bool

	lease snapshotLease
	// isShutDown is set once the host of a removed group has stopped for good.
	isShutDown bool
}

// violation is the panic value with which a failed check ends the run.
type violation string

// newCluster starts every node as init does.
func newCluster(s *scheduler, runProfile profile, options Options) *cluster {
	c := &cluster{scheduler: s, options: options, profile: runProfile, layout: runProfile.Layout, counters: map[string]uint64{}}
	c.network = &network{cluster: c, connections: map[connectionKey]*connection{}}
	c.statesByEpoch = map[uint64]*clusterstate.State{}
	c.deletableSlots = map[int]state.Slot{}
	c.messages = newMessageLedger()
	c.recorder = newRecorder(c)
	c.workload = newWorkload(c)
	for range c.layout.GroupCount {
		c.ledgers = append(c.ledgers, newLedger())
	}
	for id := range topology.NodeID(c.layout.NodeCount()) {
		created := &host{id: id, clock: &hostClock{}, disk: newDisk()}
		c.correctClock(created)
		c.hosts = append(c.hosts, created)
		c.scheduleEvent(c.drawUniform(0, 10*millisecond), func() {
			c.startProcess(created, true)
		})
	}
	return c
}

// stopChecks saves the time and memory of the history and the ledgers, for a run that only measures. Every
// write of a store then survives a crash. The run must end without checkRecovery.
func (c *cluster) stopChecks() {
	c.skipsChecks = true
	for _, h := range c.hosts {
		h.disk.durable = h.disk.visible
	}
}

// correctClock gives the clock of h an ordinary error and drift.
func (c *cluster) correctClock(h *host) {
	h.clock.setDrift(c.now, (c.Float64()-0.5)*400e-6)
	h.clock.setWallError(c.now, c.drawUniform(-c.profile.ClockError, c.profile.ClockError))
}

func (c *cluster) failf(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

func (c *cluster) logf(format string, arguments ...any) {
	if c.options.Log != nil {
		_, _ = fmt.Fprintf(c.options.Log, "%10.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) countEvent(name string) { c.counters["simulator_"+name]++ }

func (c *cluster) hashFrame(data []byte) {
	var buffer [24]byte
	binary.LittleEndian.PutUint64(buffer[:], c.traceHash)
	binary.LittleEndian.PutUint64(buffer[8:], uint64(c.now))
	binary.LittleEndian.PutUint64(buffer[16:], xxhash.Sum64(data))
	c.traceHash = xxhash.Sum64(buffer[:])
}

func (c *cluster) startProcess(h *host, isTrusted bool) {
	c.replaceNode(h, node.Status{Trusted: isTrusted})
}

// replaceNode starts a process that has the trust of previous.
func (c *cluster) replaceNode(h *host, previous node.Status) {
	c.logf("node %d starts: trusted %v, applied slot %d, %d log chunks", h.id, previous.Trusted, h.disk.durable.appliedSlot, len(h.disk.log))
	settings := drawSettings(c.scheduler, c.profile.Settings, c.profile.NodeVariation)
	parameters := protocol.Parameters{Layout: c.layout.GetInitial().WithGroupCount(c.layout.GetGroup(h.id) + 1), Self: h.id, RequestWindow: c.profile.RequestWindow, QueueBytes: settings.QueueBytes}
	now := h.clock.getTime(c.now)
	config := node.Config{Parameters: parameters, Tuning: settings.Tuning, Seed: c.Uint64(), Trusted: previous.Trusted, Rebuild: previous.Rebuild}
	if previous.Rebuild != nil {
		c.countEvent("rebuild_resumed")
	}
	config.RunParts = protocoltest.NewShuffledRunner(config.Seed)
	started, err := node.New(config, h.disk.getRecoveredState(c.layout, c.layout.GetGroup(h.id)), now)
	if err != nil {
		c.failf("node %d cannot start: %v", h.id, err)
	}
	c.logf("node %d has the settings %+v", h.id, settings)
	h.recordDurableState(h.disk)
	h.process = &process{
		cluster: c, id: h.id, node: &simulatedNode{Node: started}, disk: h.disk, clock: h.clock, view: &protocol.View{Layout: parameters.Layout, ClockOffset: now.Wall - now.Monotonic},
		queueBytes: settings.QueueBytes, processor: processor{attemptCost: c.profile.AttemptCost, layout: c.layout, group: c.layout.GetGroup(h.id)},
	}
	h.process.startRoles()
	h.process.reportMaxIndependence()
}

func (c *cluster) stopProcess(p *process) {
	p.stopped = true
	counters := p.node.GetStatus().Counters
	for name, count := range counters {
		c.counters[name] += count
	}
	if counters["read_mismatches"] > 0 && c.alteration == nil {
		c.failf("false mismatch: node %d has received different results of a read", p.id)
	}
	outsideLayoutCount := counters["messages_outside_layout"] - p.earlyMessageCount
	if p.view.Layout.GroupCount < c.layout.GroupCount {
		outsideLayoutCount = 0
	}
	if rejectedCount := max(counters["malformed_frames"]+counters["invalid_batches"], outsideLayoutCount); rejectedCount > p.corruptFrameCount {
		c.failf("node %d rejects %d frames or batches, but received %d corrupt ones", p.id, rejectedCount, p.corruptFrameCount)
	}
}

func (h *host) recordDurableState(d *disk) {
	h.resolvedSlot = max(h.resolvedSlot, d.durable.getResolvedSlot())
}

// checkRecordDeletion verifies that node id may delete its records through slot. Another
// group's deferred attempt needs their reports until a majority there has its effects.
func (c *cluster) checkRecordDeletion(id topology.NodeID, slot state.Slot) {
	for group := range c.layout.GroupCount {
		if slot <= c.deletableSlots[group] || !c.topology.mayNeedRecords(group, c.layout.GetGroup(id), slot) {
			continue
		}
		if c.deletableSlots[group] = slot; !c.hasMajorityResolved(group, slot) {
			c.failf("lost report: node %d may delete slot %d, which no majority of group %d has durably resolved", id, slot, group)
		}
	}
}

func (c *cluster) hasMajorityResolved(group int, slot state.Slot) bool {
	resolvedCount := 0
	for _, replica := range c.getReplicas(group) {
		if replica.resolvedSlot >= slot {
			resolvedCount++
		}
	}
	return resolvedCount > c.layout.RegionCount/2
}

// crashHost stops the process of h. Each unsynced write survives with
// survivalProbability, in an order that the contracts of package state allow.
func (c *cluster) crashHost(h *host, survivalProbability float64) {
	if h.process == nil {
		return
	}
	c.logf("node %d crashes", h.id)
	c.updateLoss(h)
	c.stopProcess(h.process)
	h.process = nil
	if c.drawBool(survivalProbability) {
		h.disk.syncLog()
	}
	if c.drawBool(survivalProbability) {
		h.disk.syncStore(c.IntN(len(h.disk.unsynced) + 1))
	}
	h.disk.dropUnsynced()
}

func (c *cluster) restartHost(h *host) {
	if h.process == nil && !h.disk.isQuarantined && !h.isShutDown {
		if c.profile.QuarantineRate > 0 && c.drawBool(c.profile.QuarantineRate) {
			c.skipSlots(h)
		}
		h.clock.resetMonotonic(c.now, c.drawLogUniform(microsecond, 1000*time.Hour))
		c.startProcess(h, false)
	}
}

// hasContendingProcess reports whether a replaced process can take over through the peers of the
// current one, or counts in quorums with a copied or attested directory. Either keeps h counted against the fault model.
func (h *host) hasContendingProcess() bool {
	if h.replaced == nil {
		return false
	}
	d := h.replaced.disk
	return h.replacedPeers == nil && !h.isReplacedExempt || d.isCopy && d.header.Complete || d.header.Attested || d.pendingHeader.Attested
}

// updateLoss stops counting h against the fault model once it is rebuilt.
func (c *cluster) updateLoss(h *host) {
	if h.loss == noLoss || h.process == nil || h.process.node.GetStatus().Rebuilding {
		return
	}
	if h.disk.isCopy = false; !h.hasContendingProcess() && h.disk.durable.appliedSlot >= h.lostThrough {
		h.loss, h.resolvedSlot = noLoss, h.disk.durable.getResolvedSlot()
		if group := c.layout.GetGroup(h.id); !c.hasMajorityResolved(group, c.deletableSlots[group]) {
			c.failf("lost effects: node %d is rebuilt, and no majority of its group has durably resolved the deletable slot %d", h.id, c.deletableSlots[group])
		}
	}
}

// canLoseWrites reports whether the group of h stays within the fault model if
// h suffers loss: a minority of replicas lost writes, at most one to an old disk.
func (c *cluster) canLoseWrites(h *host, loss writeLoss) bool {
	lostCount, oldCount := 0, 0
	for _, replica := range c.getReplicas(c.layout.GetGroup(h.id)) {
		c.updateLoss(replica)
		replicaLoss := replica.loss
		if replica == h {
			replicaLoss = max(replicaLoss, loss)
		}
		if replicaLoss != noLoss {
			lostCount++
		}
		if replicaLoss == oldDisk {
			oldCount++
		}
	}
	return lostCount <= c.layout.RegionCount/2 && oldCount <= 1
}

// replaceDisk crashes h and gives it replacement, which lacks synced writes.
func (c *cluster) replaceDisk(h *host, replacement *disk, loss writeLoss) {
	c.crashHost(h, 0)
	h.disk, h.loss, h.hasEverLostWrites = replacement, max(h.loss, loss), true
	c.logf("node %d gets a disk with applied slot %d and %d log chunks", h.id, replacement.durable.appliedSlot, len(replacement.log))
}

func (c *cluster) getReplicas(group int) []*host {
	return c.hosts[c.layout.GetNode(0, group):][:c.layout.RegionCount]
}

// isEveryHost reports whether all of hosts run and have a status that satisfies condition.
func isEveryHost(hosts []*host, condition func(node.Status) bool) bool {
	return !slices.ContainsFunc(hosts, func(h *host) bool {
		return h.process == nil || !condition(h.process.node.GetStatus())
	})
}

func isRebuilt(h *host) bool {
	return isEveryHost([]*host{h}, func(status node.Status) bool { return !status.Rebuilding })
}

func (c *cluster) logStatuses() {
	for _, h := range c.hosts {
		if h.process == nil {
			c.logf("node %d is down", h.id)
			continue
		}
		status := h.process.node.GetStatus()
		status.Counters, status.Peers = nil, nil
		c.logf("node %d: loss %d, %+v", h.id, h.loss, status)
		c.logf("node %d: health %v, groups %v", h.id, h.process.view.Health, h.process.view.Groups)
	}
}
