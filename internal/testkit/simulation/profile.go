package simulation

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/topology"
)

// profile holds the parameters of one run. A seed enables only some fault
// kinds, because a few kinds at a high rate reach states that a uniform mix of
// all of them does not.
type profile struct {
	Layout        topology.Layout
	RequestWindow time.Duration
	// ActivatesMaxVersion makes wire.MaxVersion the active version before the first fault, as init does.
	ActivatesMaxVersion bool
	// FinalizesUpgrade lets an administrator's change of the state do so, under faults.
	FinalizesUpgrade bool
	// Settings are those of every process, except that each constant differs with
	// probability NodeVariation.
	Settings      nodeSettings
	NodeVariation float64

	Delays     [topology.MaxRegionCount][topology.MaxRegionCount]time.Duration // One way, by region.
	Jitter     float64                                                         // Mean extra delay, relative.
	FlushDelay time.Duration                                                   // Longest wait of a frame, call, completion or timer for a tick.
	ClockError time.Duration                                                   // Largest initial wall clock error.

	// Window, if set, makes frames travel on connections. Otherwise each has its own delay.
	Window windowLimits

	HandoverDelay time.Duration // Longest time that any role takes to wake up.
	AttemptCost   time.Duration // CPU time to execute one attempt.
	// ServerCosts, if set, replaces AttemptCost and FlushDelay by serverThreads.
	ServerCosts *serverCosts

	// Mean latencies of the disk.
	FsyncLatency, ReadLatency, WriteLatency, DurabilityLag, SnapshotLatency time.Duration
	MinSnapshotLatency                                                      time.Duration

	// LacksSnapshotSpace makes a snapshot fit only in place of the store.
	LacksSnapshotSpace bool
	// QuarantineRate is the share of restarts before which the store has skipped slots.
	QuarantineRate float64

	HasAdministrator bool // See FirstAdministratorSeed.
	MovesShards      bool // See FirstMoveSeed.
	ChangesTopology  bool // See FirstTopologySeed.
	UsesRanges       bool // See FirstRangeSeed.
	DeletesPrefixes  bool // See DeletionSeedOffset.

	TruncatesLog        bool
	CachedReadRate      float64 // Share of read batches that complete at once.
	CompactionRate      float64 // Share of batches that delete all that they permit.
	UnrequestedSyncRate float64 // Share of batches that become durable without Sync.

	OutageDuration time.Duration // Of the outage phase, or 0.
	FaultDuration  time.Duration
	FaultInterval  time.Duration // Mean time between faults.
	FaultKinds     []string
	FrameFaults    frameFaults
	// WrongClockRegion is the only region whose clocks become hours wrong, or -1
	// for all.
	WrongClockRegion int
	// UsesClusterTime makes clients take a request's creation time from their
	// coordinator, as the Go client does. Without it they use the correct time,
	// which the cluster must keep while only a minority of clocks is wrong.
	UsesClusterTime bool

	RequestInterval time.Duration // Mean time between requests.
	TradeShare      float64
	// UsesRegisters limits the other requests to writes of one key and reads of
	// many, the mix in which a timestamp inversion becomes visible.
	UsesRegisters  bool
	AccountCount   int
	PartitionCount int
}

const (
	microsecond = time.Microsecond
	millisecond = time.Millisecond
)

// newCalmProfile returns a fault-free profile with round trips of 70 to 190 ms.
func newCalmProfile(regionCount, groupCount int) profile {
	p := profile{
		Layout:        topology.Layout{RegionCount: regionCount, GroupCount: groupCount, ShardCount: topology.DefaultShardCount},
		RequestWindow: node.DefaultRequestWindow,
		Settings:      defaultSettings,
		Jitter:        0.005, FlushDelay: 200 * microsecond, HandoverDelay: 50 * microsecond,
		FsyncLatency: millisecond, ReadLatency: 100 * microsecond, WriteLatency: millisecond,
		DurabilityLag: 20 * millisecond, SnapshotLatency: 200 * millisecond,
		TruncatesLog: true, CachedReadRate: 0.5, CompactionRate: 1, UnrequestedSyncRate: 0.1,
		RequestInterval: 20 * millisecond, TradeShare: 0.5, AccountCount: 4, PartitionCount: 4,
	}
	for from := range regionCount {
		for to := range regionCount {
			p.Delays[from][to] = time.Duration(15+20*max(from-to, to-from)) * millisecond
		}
		p.Delays[from][from] = 150 * microsecond
	}
	return p
}

func drawProfile(s *scheduler) profile {
	// The cost of a run grows with the node count, so large clusters are rarer.
	p := newCalmProfile(drawElement(s, 1, 3, 3, 3, 5, 5, 5, 5, 5), drawElement(s, 1, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 4))
	if s.drawBool(0.03) {
		p.Layout.GroupCount = 5 + s.IntN(8)
	}
	p.RequestWindow = drawElement(s, node.DefaultRequestWindow, node.DefaultRequestWindow, 2*time.Second)
	p.Settings, p.NodeVariation = drawSettings(s, defaultSettings, drawElement(s, 0, 0.3, 0.6, 0.9)), drawElement(s, 0, 0, 0.1, 0.5)

	farthestDelay := s.drawLogUniform(4*millisecond, 100*millisecond)
	for from := range p.Layout.RegionCount {
		for to := range from {
			p.Delays[from][to] = s.drawUniform(farthestDelay/8, farthestDelay)
			p.Delays[to][from] = s.drawUniform(p.Delays[from][to]*3/4, p.Delays[from][to]*5/4)
		}
		p.Delays[from][from] = s.drawLogUniform(50*microsecond, 2*millisecond)
	}
	p.Jitter = drawElement(s, 0, 0.01, 0.1, 0.5)
	p.FlushDelay = s.drawLogUniform(3*millisecond, 25*millisecond)
	if p.Layout.NodeCount() <= 5 && s.drawBool(0.2) {
		p.FlushDelay = 100 * microsecond
	}
	p.HandoverDelay = drawElement(s, 50*microsecond, 50*microsecond, p.FlushDelay/4, p.FlushDelay)
	p.AttemptCost = drawElement(s, 0, 0, 20*microsecond, 300*microsecond)
	p.ClockError = drawElement(s, 0, 5*millisecond, 50*millisecond, 200*millisecond)

	p.FsyncLatency = s.drawLogUniform(200*microsecond, 40*millisecond)
	p.ReadLatency = s.drawLogUniform(50*microsecond, 30*millisecond)
	p.WriteLatency = s.drawLogUniform(200*microsecond, 50*millisecond)
	p.DurabilityLag = s.drawLogUniform(millisecond, 300*millisecond)
	p.SnapshotLatency = s.drawLogUniform(10*millisecond, 300*millisecond)
	p.TruncatesLog = s.drawBool(0.8)
	p.CachedReadRate = drawElement(s, 0, 0.5, 1)
	p.CompactionRate = drawElement(s, 0, 0.1, 1, 1)
	p.UnrequestedSyncRate = drawElement(s, 0, 0.1, 1, 1)

	p.FaultDuration = s.drawLogUniform(500*millisecond, 4*time.Second)
	if s.drawBool(0.01) { // Long enough for every timeout and retention period.
		p.FaultDuration = s.drawLogUniform(10*time.Second, 100*time.Second)
	}
	enabledShare := drawElement(s, 0.07, 0.15, 0.3, 0.7)
	for len(p.FaultKinds) == 0 {
		for _, kind := range faultKinds {
			if s.drawBool(enabledShare) {
				p.FaultKinds = append(p.FaultKinds, kind.name)
			}
		}
	}
	p.FaultInterval = p.FaultDuration / time.Duration(3+s.IntN(25))
	if (slices.Contains(p.FaultKinds, rotationKind) || slices.Contains(p.FaultKinds, successiveLossesKind)) && s.drawBool(0.5) {
		p.FaultDuration, p.FaultInterval = p.FaultDuration+4*time.Second, 2*p.FaultInterval
	}
	p.FrameFaults = frameFaults{
		Loss:      drawElement(s, 0, 0, 0.002, 0.03, 0.25),
		Duplicate: drawElement(s, 0, 0, 0.005, 0.1),
		LongDelay: drawElement(s, 0, 0, 0.005, 0.1),
	}
	p.WrongClockRegion = s.IntN(p.Layout.RegionCount)
	if p.Layout.RegionCount == 1 || s.drawBool(0.2) {
		p.WrongClockRegion = -1
	}

	p.UsesClusterTime = p.WrongClockRegion < 0 || slices.ContainsFunc(p.FaultKinds, func(kind string) bool {
		return kind == "clock_drift" || kind == "group_clock_rate" || kind == inversionKind
	})

	p.RequestInterval = p.FaultDuration / time.Duration(15+s.IntN(120))
	p.TradeShare = drawElement(s, 0, 0.3, 0.8)
	p.UsesRegisters = s.drawBool(0.3)
	p.AccountCount, p.PartitionCount = 2+s.IntN(max(5, 2*p.Layout.GroupCount)), 1+s.IntN(max(6, p.Layout.GroupCount))
	if p.Layout.GroupCount > 1 && s.drawBool(0.15) {
		p.OutageDuration = min(drawElement[time.Duration](s, 1, 1, 2, 5)*time.Second, 300*p.RequestInterval)
	}
	if s.drawBool(0.1) {
		p.Window = windowLimits{InitialBytes: drawElement(s, 1<<10, 16<<10), MaxBytes: 1 << 20}
	}
	return p
}

// deferralSeedInterval is the distance between the seeds to which biasTowardsDeferral applies.
const deferralSeedInterval = 16

// biasTowardsDeferral makes disks fail in turn while attempts are deferred and records are deleted early.
// Independent draws rarely combine all of that.
func (p *profile) biasTowardsDeferral(s *scheduler) {
	p.Settings.Tuning.Execution.DeferDelay = drawElement(s, 0, 20*millisecond)
	p.Settings.Tuning.Ordering.ReservedSlots = 100
	p.CompactionRate, p.UnrequestedSyncRate, p.OutageDuration = 1, 1, 0
	p.FaultKinds = []string{successiveLossesKind, "power_loss", "crash", "partial_partition", "role_starvation", "role_starvation", "role_starvation"}
	p.FaultDuration, p.FaultInterval = s.drawUniform(4*time.Second, 8*time.Second), s.drawUniform(100*millisecond, 400*millisecond)
	p.RequestInterval, p.TradeShare, p.UsesRegisters = 50*millisecond, 0.8, false
}
