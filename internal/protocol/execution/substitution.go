package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// substituteCount replicas stand in for a slow one, so that a second fault costs nothing.
	substituteCount = 2
	leaseDuration   = 200 * time.Millisecond
	renewalInterval = 75 * time.Millisecond
	// replayRetention covers the time from a replica's stall until a subscription arrives.
	replayRetention = 300 * time.Millisecond

	// Substitutes cost the healthy nodes CPU time, which makes more of them slow, and most stalls end before a substitute's
	// first report arrives. So each source needs lagPerSubstitution of excess lag for each other group that has
	// substitutes, on average over usageMemory, beyond freeUsage.
	lagPerSubstitution = 40 * time.Millisecond
	freeUsage          = 0.25
	usageMemory        = 500 * time.Millisecond
	usageInterval      = 10 * time.Millisecond

	// Reports have a high volume for highVolumeHold after those for one group reach highVolumeBytes per replayRetention.
	// A subscription then multiplies the traffic between two regions and delays their votes, which makes further
	// nodes slow. So it has one source, and for a replica that is only slow it begins after a lag of minSubstitutedLag.
	highVolumeBytes   = 2 << 20
	highVolumeHold    = 10 * time.Second
	minSubstitutedLag = 150 * time.Millisecond
)

// substitution replaces a slow local replica by its peers in other regions. It works per
// group: in a large cluster every region has some slow node, so no whole region can stand
// in for another.
type substitution struct {
	context *protocol.Context

	subscriptions []subscription // This node's, by group.
	totalUsage    float64        // Of subscriptions, as of measuredAt.
	measuredAt    time.Duration

	subscribers     []subscriber
	sent            []sentReports // Oldest first.
	sentSize        int
	unasked         unaskedResults
	highVolumeUntil time.Duration
}

type subscription struct {
	sources   [substituteCount]topology.NodeID
	evaluator int
	renewAt   time.Duration
	usage     float64 // The recent share of the time under a lease.
}

func (s *subscription) hasLease(now time.Duration) bool {
	return s.renewAt != 0 && now < s.renewAt-renewalInterval+leaseDuration
}

type subscriber struct {
	node, evaluator topology.NodeID
	expiresAt       time.Duration
}

// sentReports is a message to the local replica of group.
type sentReports struct {
	group   int
	maxSlot state.Slot
	sentAt  time.Duration
	message *wire.Reports
}

// pollSubscriptions subscribes to the nearest healthy replicas of each group whose local
// replica is not healthy. A group that is slow everywhere has none, so an overload adds no work.
func (e *Executor) pollSubscriptions() {
	c, s := e.context, &e.substitution
	s.unasked.expireResults(c.Now)
	s.subscribers = slices.DeleteFunc(s.subscribers, func(sub subscriber) bool { return c.Now >= sub.expiresAt })
	s.measureUsage()
	for group := 0; group < len(s.subscriptions) && c.View.Stage == wire.Active; group++ {
		health, current := c.View.Health[c.GetLocalReplica(group)], &s.subscriptions[group]
		if group == c.Group || health == wire.Healthy || !c.Layout.IsGroupActive(group) {
			continue
		}
		sourceCount := s.countSources(group)
		if sourceCount == 0 {
			continue
		}
		if c.Now < s.highVolumeUntil {
			if sourceCount = 1; health == wire.Slow && !current.hasLease(c.Now) && e.GetLag() < minSubstitutedLag {
				continue
			}
		}
		var buffer [topology.MaxRegionCount]topology.NodeID
		sources := c.AppendNearestReplicas(buffer[:0], group, wire.Healthy)
		sources = sources[:min(len(sources), sourceCount)]
		if c.Now >= current.renewAt+renewalInterval || current.evaluator != c.View.EvaluatorGroup {
			for _, sent := range s.sent {
				if sent.group == group && sent.maxSlot > e.executed {
					s.copyToEvaluator(group, sent.message)
				}
			}
		}
		if c.Now >= current.renewAt || !slices.Equal(sources, current.sources[:len(sources)]) || current.evaluator != c.View.EvaluatorGroup {
			copy(current.sources[:], sources)
			current.evaluator, current.renewAt = c.View.EvaluatorGroup, c.Now+renewalInterval
			for _, source := range sources {
				c.Counters[protocol.Subscriptions]++
				c.Send(source, protocol.RouteUrgent, &wire.Subscription{After: e.executed, EvaluatorGroup: current.evaluator})
			}
		}
		c.WakeAt(current.renewAt)
	}
}

func (s *substitution) measureUsage() {
	now := s.context.Now
	if now-s.measuredAt < usageInterval {
		return
	}
	weight := min(float64(now-s.measuredAt)/float64(usageMemory), 1)
	s.measuredAt, s.totalUsage = now, 0
	for i := range s.subscriptions {
		current := &s.subscriptions[i]
		if current.usage -= weight * current.usage; current.hasLease(now) {
			current.usage += weight
		}
		s.totalUsage += current.usage
	}
}

// countSources returns how many substitutes the local replica of group gets, which is not healthy.
func (s *substitution) countSources(group int) int {
	c := s.context
	minLag := time.Duration((s.totalUsage - s.subscriptions[group].usage - freeUsage) * float64(lagPerSubstitution))
	if minLag <= 0 || c.View.Health[c.GetLocalReplica(group)] != wire.Slow {
		return substituteCount
	}
	return int(min(c.View.ExcessLags[group]/minLag, substituteCount))
}

func (e *Executor) handleSubscription(from topology.NodeID, subscription *wire.Subscription) {
	c, s := e.context, &e.substitution
	if region := c.Layout.GetRegion(from); !s.hasSubscriberIn(region) {
		e.replayResults(region, subscription.After)
	}
	renewed := subscriber{from, c.Layout.GetNode(c.Layout.GetRegion(from), subscription.EvaluatorGroup), c.Now + leaseDuration}
	if index := slices.IndexFunc(s.subscribers, func(sub subscriber) bool { return sub.node == from }); index >= 0 {
		s.subscribers[index] = renewed
		return
	}
	s.subscribers = append(s.subscribers, renewed)
	for _, sent := range s.sent {
		if sent.group == c.Layout.GetGroup(from) && sent.maxSlot > subscription.After {
			c.Send(from, protocol.RoutePaced, sent.message)
		}
	}
}

// needsEvaluatorInput reports whether other nodes supply what the replica of group in region, which has substitutes, would
// send to its evaluator. While View.IsContended the evaluator has no time for copies, and a slow replica still sends its own input.
func (s *substitution) needsEvaluatorInput(region, group int) bool {
	c := s.context
	return !c.View.IsContended || c.View.Health[c.Layout.GetNode(region, group)] > wire.Slow
}

// copyToEvaluator passes on a message for a local replica that has substitutes. That replica would forward the reports
// of the tasks that it shares. A substitute gets them only from this region, so they would take a round trip.
func (s *substitution) copyToEvaluator(group int, message *wire.Reports) {
	if !s.needsEvaluatorInput(s.context.Region, group) {
		return
	}
	if c := s.context; c.Now >= s.highVolumeUntil {
		c.Send(c.GetLocalReplica(c.View.EvaluatorGroup), protocol.RoutePaced, &wire.Reports{Route: wire.RouteEvaluator, Data: message.Data})
	}
}

// serveSubscribers copies a message for the local replica of group to the subscribers of that
// group, and keeps it for future ones.
func (s *substitution) serveSubscribers(group int, maxSlot state.Slot, message *wire.Reports) {
	c := s.context
	if len(message.Data) >= 2*maxMessageBytes { // It would delay the votes between the regions; a subscriber pulls it.
		return
	}
	for _, sub := range s.subscribers {
		if c.Layout.GetGroup(sub.node) == group {
			c.Send(sub.node, protocol.RoutePaced, message)
		}
	}
	if c.Now < s.subscriptions[group].renewAt {
		s.copyToEvaluator(group, message)
	}
	s.sent, s.sentSize = append(s.sent, sentReports{group, maxSlot, c.Now, message}), s.sentSize+len(message.Data)
	for len(s.sent) > 0 && (c.Now-s.sent[0].sentAt > replayRetention || s.sentSize > c.GetQueueBytes(protocol.AnswerShare)/2) {
		s.sentSize -= len(s.sent[0].message.Data)
		s.sent[0], s.sent = sentReports{}, s.sent[1:]
	}
	if s.sentSize >= highVolumeBytes*(c.Layout.CountActiveGroups()-1) {
		s.highVolumeUntil = c.Now + highVolumeHold
	}
}
