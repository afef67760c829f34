package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// ClockSample is the part of a heartbeat from which clocks and round trips follow.
type ClockSample struct {
	Boot      uint64        // Identifies the sender's monotonic clock.
	Monotonic time.Duration // The sender's monotonic clock.
	// The sender's wall clock, base clock and measurement of the reference time at
	// the same instant. Each is 0 if it is unknown or the receiver does not use it.
	// For another group, Wall is the median of the sender's, and is set only while that may contradict cluster time.
	Wall, Base, Reference time.Duration
	Settled               bool // Base has ended its start-up and no longer steps to wall clocks.
	// MinTransit is the recent minimum of receive time minus send time, in the
	// two monotonic clocks, of heartbeats from the receiver's boot PeerBoot.
	PeerBoot   uint64
	MinTransit time.Duration
	// GroupsVerdict is, to another group, that of the sender's group alone. Within the group, it is that of all groups as the sender's region knows them.
	GroupsVerdict GroupsVerdict
}

// GroupsVerdict says whether wall clocks contradict cluster time. A higher value prevails. It is 0 before Version6.
type GroupsVerdict uint8

const (
	GroupsUnknown GroupsVerdict = iota + 1 // The missing clocks would decide it.
	GroupsAgree
	GroupsContradict
)

func (s *ClockSample) code(c *coder) {
	codec.Fixed64(&c.Coder, &s.Boot)
	codec.Fixed64(&c.Coder, &s.PeerBoot)
	codec.Bool(&c.Coder, &s.Settled)
	for _, duration := range [...]*time.Duration{&s.Monotonic, &s.Wall, &s.Base, &s.Reference, &s.MinTransit} {
		codec.Varint(&c.Coder, duration)
	}
}

// Progress is the position of a replica's execution in its group's slots.
type Progress struct {
	// Awaited is the first slot with work that has not started: it is undecided,
	// waits for memory or CPU, or its keys are being loaded.
	Awaited   state.Slot
	Delivered state.Slot // Queued for execution.
	Applied   state.Slot // Visible in the store, with its record and its deferred attempts.
	Resolved  state.Slot // Applied, and no attempt up to here is still deferred.
	Durable   state.Slot // Resolved in what the store would recover.
	Logged    state.Slot // The vote log has records up to here; 0 unless that is above Applied.
}

// Stage is the position of a replica in its life cycle. Until it is Active, the other nodes treat
// it as absent.
type Stage uint8

// The stages. A replica that starts passes through Joining and CatchingUp.
const (
	Active     Stage = iota // It votes, reports, coordinates and counts in estimates.
	Joining                 // Its connections warm up and its clock settles.
	CatchingUp              // It applies a snapshot or its peers' records.
)

// Health is one node's opinion of another.
type Health uint8

// The opinions, from best to worst.
const (
	Healthy  Health = iota
	Slow            // It trails its peers, or did a moment ago.
	Inactive        // Its Stage is not Active.
	Silent          // It and the observer do not hear each other.
)

// LoadMemory is about how long a call may be in flight: the usual latency and the queueing that admission allows.
const LoadMemory = 360 * time.Millisecond

// GroupStatus is what a node knows about one replica group. The slots only rise, so
// relayed copies are merged by their maximum and a stale one shows as such.
type GroupStatus struct {
	MajorityDurable state.Slot // Progress.Durable of a majority of the replicas.
	Frontier        state.Slot // The highest Progress.Delivered of any replica.
	Undecided       state.Slot // The first slot with work that no replica has decided in full.
	// LowSpaceSlot is the last Frontier at which a majority of the replicas was low on disk space.
	LowSpaceSlot state.Slot
	// Lag and QueueDelay are the medians of the replicas' heartbeats, or 0 if they are unknown.
	Lag, QueueDelay time.Duration
	// Load is about the number of attempts that the local replica has received in the last LoadMemory, or 0 if it is unknown.
	Load int64
	// DeletionRate is the highest that a majority of the replicas permits.
	DeletionRate DeletionRate
}

// DeletionRate is the bytes per second of stored results that deletions may add to a disk, or 0 without a limit. Version 5 has none.
type DeletionRate int64

func (r *DeletionRate) code(c *coder) {
	if c.version >= Version6 {
		codec.Varint(&c.Coder, r)
	}
}

func (s *GroupStatus) code(c *coder) {
	c.codeSlot(&s.MajorityDurable)
	c.codeSlot(&s.Frontier)
	c.codeSlot(&s.Undecided)
	c.codeSlot(&s.LowSpaceSlot)
	codec.Varint(&c.Coder, &s.Lag)
	codec.Varint(&c.Coder, &s.QueueDelay)
	codec.Varint(&c.Coder, &s.Load)
	s.DeletionRate.code(c)
}

// SpaceReport counts how often a replica has become low on disk space or ceased to be. Only that
// replica increments it, so relayed copies are merged by their maximum.
type SpaceReport uint64

// IsLow reports whether the disk is full or nearly so.
func (r SpaceReport) IsLow() bool { return r%2 == 1 }

// EvaluatorChoice names a region's evaluator. Its nodes adopt the highest choice.
type EvaluatorChoice struct{ Epoch, Group int }

// Heartbeat is sent periodically within a group and within a region.
type Heartbeat struct {
	Clock    ClockSample
	Progress Progress
	// Lag is how long ago Progress.Awaited would have been decided without faults. QueueDelay
	// is how long ago ordering delivered it, and so excludes every delay of the decision.
	Lag, QueueDelay time.Duration
	// StallDebt measures how long the process has recently not run. IsStarved is set if that is far above its group's.
	StallDebt time.Duration
	IsStarved bool
	// ConfirmedTime is as in protocol.View. Outside the group, it is sent only to a node that reaches no majority of its own.
	ConfirmedTime time.Duration
	// Interval is the longest time until the next heartbeat.
	Interval time.Duration
	// SpaceReports holds, by region, the latest that the sender knows of each replica of its group.
	SpaceReports [topology.MaxRegionCount]SpaceReport
	DeletionRate DeletionRate // Of the sender's disk.
	// HearsReceiver is set if the receiver's frames reach the sender.
	HearsReceiver bool
	// Delay and Jitter describe frames from the receiver to the sender, in cluster
	// time and net of the close delay. They are valid if HasDelay.
	HasDelay      bool
	Delay, Jitter time.Duration
	// RoundTrips, by region, and CloseDelay are as in protocol.View.
	RoundTrips [topology.MaxRegionCount]time.Duration
	CloseDelay time.Duration
	Evaluator  EvaluatorChoice
	// To a node of the sender's group, Health describes the sender's region by group,
	// and Groups has every group that it knows. To a node of the sender's region, Health describes
	// the sender's group by region, and Groups has only that group.
	Health []Health
	Groups []GroupStatus
	Stage  Stage
	// NeedsReceiver is set if the group lacks an active majority that votes without the receiver.
	NeedsReceiver bool
	// IsStopping is set if the sender is about to stop, and should be replaced as if it were slow.
	IsStopping bool
	// GroupsWithoutList holds the groups whose replica in the sender's region sends that region no Congestion,
	// in ascending order. To a node of the sender's region, it holds at most the sender's group.
	GroupsWithoutList []int
	// ClusterEpoch is that of the sender's cluster state, and StateSlot is as in protocol.View.
	ClusterEpoch uint64
	StateSlot    state.Slot
}

func (*Heartbeat) getKind() messageKind { return kindHeartbeat }

func (m *Heartbeat) code(c *coder) {
	m.Clock.code(c)
	for _, slot := range [...]*state.Slot{&m.Progress.Awaited, &m.Progress.Delivered, &m.Progress.Applied, &m.Progress.Resolved, &m.Progress.Durable, &m.Progress.Logged} {
		c.codeSlot(slot)
	}
	codec.Bool(&c.Coder, &m.HearsReceiver)
	codec.Bool(&c.Coder, &m.HasDelay)
	codec.Bool(&c.Coder, &m.IsStarved)
	for i := range m.SpaceReports {
		codec.Uvarint(&c.Coder, &m.SpaceReports[i])
	}
	for _, duration := range [...]*time.Duration{&m.Lag, &m.QueueDelay, &m.StallDebt, &m.Interval, &m.Delay, &m.Jitter, &m.CloseDelay, &m.ConfirmedTime} {
		codec.Varint(&c.Coder, duration)
	}
	for i := range m.RoundTrips {
		codec.Uvarint(&c.Coder, &m.RoundTrips[i])
	}
	codec.Uvarint(&c.Coder, &m.Evaluator.Epoch)
	c.codeOptionalGroup(&m.Evaluator.Group)
	codec.Length(&c.Coder, &m.Health)
	for i := range m.Health {
		codec.Uvarint(&c.Coder, &m.Health[i])
	}
	codec.Length(&c.Coder, &m.Groups)
	for i := range m.Groups {
		m.Groups[i].code(c)
	}
	codec.Uvarint(&c.Coder, &m.Stage)
	codec.Bool(&c.Coder, &m.NeedsReceiver)
	codec.Bool(&c.Coder, &m.IsStopping)
	c.codeGroups(&m.GroupsWithoutList)
	codec.Uvarint(&c.Coder, &m.ClusterEpoch)
	c.codeSlot(&m.StateSlot)
	if m.DeletionRate.code(c); c.version >= Version6 {
		codec.Uvarint(&c.Coder, &m.Clock.GroupsVerdict)
	}
}

func (c *coder) codeGroups(groups *[]int) {
	codec.Length(&c.Coder, groups)
	for i := range *groups {
		c.codeOptionalGroup(&(*groups)[i])
	}
}

// Probe is the heartbeat of a direct link between nodes that share neither a region nor a group.
type Probe struct {
	// NeedsAnswer is set if the sender has no other path to the receiver.
	NeedsAnswer   bool
	HearsReceiver bool
	// Health and Group describe the sender and its group.
	Health Health
	Group  GroupStatus
}

func (*Probe) getKind() messageKind { return kindProbe }

func (m *Probe) code(c *coder) {
	codec.Bool(&c.Coder, &m.NeedsAnswer)
	codec.Bool(&c.Coder, &m.HearsReceiver)
	codec.Uvarint(&c.Coder, &m.Health)
	m.Group.code(c)
}

// FrontierRequest lists the groups of whose progress the sender hears nothing.
type FrontierRequest struct{ Groups []int }

func (*FrontierRequest) getKind() messageKind { return kindFrontierRequest }

func (m *FrontierRequest) code(c *coder) { c.codeGroups(&m.Groups) }

// Frontier answers a FrontierRequest for one group, with the highest GroupStatus.Frontier that the sender knows of.
type Frontier struct {
	Group int
	Slot  state.Slot
}

func (*Frontier) getKind() messageKind { return kindFrontier }

func (m *Frontier) code(c *coder) {
	c.codeGroup(&m.Group)
	c.codeSlot(&m.Slot)
}

// Padding has no meaning. It opens the congestion window of a connection.
type Padding struct{ Data []byte }

func (*Padding) getKind() messageKind { return kindPadding }

func (m *Padding) code(c *coder) { codec.Bytes(&c.Coder, &m.Data) }

// PartitionDelay is the age of the oldest attempt in a partition's queue.
type PartitionDelay struct {
	Partition uint64 // Its hash.
	Delay     time.Duration
}

// Congestion lists the partitions of the sender's group whose queues are overdue: to
// its group, as the sender sees them, and to its region, as most replicas do.
type Congestion struct {
	Partitions []PartitionDelay // By ascending hash.
	// A list describes the group of its sender, unless IsRelayed. It then describes Group, and is not relayed again.
	IsRelayed bool
	Group     int
}

// WholeGroup is the Partition of an entry for a backlog that has spread over many partitions.
const WholeGroup = 0

// GetListedHash returns the Partition of the entry for the partition with hash. One that equals
// WholeGroup shares the entry of another, as partitions with equal hashes do.
func GetListedHash(hash uint64) uint64 { return max(hash, WholeGroup+1) }

// FindDelay returns the delay of partition, or 0 if it is not listed or m is nil.
func (m *Congestion) FindDelay(partition uint64) time.Duration {
	if m != nil {
		compare := func(entry PartitionDelay, partition uint64) int { return cmp.Compare(entry.Partition, partition) }
		if index, found := slices.BinarySearchFunc(m.Partitions, partition, compare); found {
			return m.Partitions[index].Delay
		}
	}
	return 0
}

func (*Congestion) getKind() messageKind { return kindCongestion }

func (m *Congestion) code(c *coder) {
	codec.Length(&c.Coder, &m.Partitions)
	for i := range m.Partitions {
		codec.Fixed64(&c.Coder, &m.Partitions[i].Partition)
		codec.Uvarint(&c.Coder, &m.Partitions[i].Delay)
	}
	if codec.Bool(&c.Coder, &m.IsRelayed); m.IsRelayed {
		c.codeGroup(&m.Group)
	}
}
