package placement

import (
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/txn"
)

// The cost of a transfer is its size, plus keyCostBytes for each key. The rates are in cost per second.
const (
	keyCostBytes = 1024
	// A flow learns of a delay only after a round trip, so initialRate must suit a group that has little CPU time to spare.
	// minRate must let the queue of such a group drain.
	minRate, initialRate, maxRate = 5 << 20, 10 << 20, 512 << 20
	// minSafeRate keeps delays that the flow has not caused from holding it near minRate.
	minSafeRate = 24 << 20
	// maxKeysPerSecond bounds the CPU time that the transfers take in a group. Delays show a lack of that only when calls are late already.
	// The bound is degradedKeysPerSecond while a replica of either group is not healthy, because its substitutes then need more.
	maxKeysPerSecond, degradedKeysPerSecond = 64_000, 16_000
	// maxRunningCost bounds the values that a replica holds or records if the other group of the transfers fails.
	maxRunningCost = 64 << 20
	// maxBurstTime is how much unused time a flow may make up for.
	maxBurstTime = 10 * time.Millisecond
	// A flow changes its rate at most once per adjustInterval.
	adjustInterval = 200 * time.Millisecond
	// maxDelay is how long a transfer may hold its partitions, and a slot wait in a group's replicas, without slowing the flow.
	maxDelay = 25 * time.Millisecond
	// maxIdleDelay is the delay up to which the groups count as far from their capacity.
	maxIdleDelay = maxDelay / 3
)

// flow paces the transfers that read or write in one group.
type flow struct {
	// rate grows quickly up to safeRate, and slowly beyond that. Delays last began at delayedRate, and have set
	// safeRate to three quarters of that, or to half if a group was overloaded.
	rate, safeRate, delayedRate float64
	nextStartAt                 time.Duration
	isRateBinding               bool // rate, and no other bound, has set nextStartAt.
	// boundRate is the rate that the bounds on keys and bytes allowed the last transfer, with healthy groups.
	boundRate   float64
	runningCost int
	wasDelayed  bool // In the previous interval.

	// These cover the time since adjustedAt. busyCount and delayedCount are the transfers above maxIdleDelay and maxDelay.
	adjustedAt                             time.Duration
	wasLimited                             bool
	finishedCount, busyCount, delayedCount int
}

// listFlows returns the flows of the groups of a transfer. That of destination is the last.
func (m *Mover) listFlows(source, destination int) (flows []*flow) {
	for _, group := range slices.Compact([]int{source, destination}) {
		if m.flows[group] == nil {
			m.flows[group] = &flow{rate: initialRate, safeRate: maxRate, adjustedAt: m.now}
		}
		flows = append(flows, m.flows[group])
	}
	return flows
}

// restartFlows makes the rates grow from initialRate again. The cost of one phase's transfers says little about the next's.
func (m *Mover) restartFlows() {
	for _, f := range m.flows {
		f.rate = initialRate
	}
}

// hasRoom reports whether a transfer may start in all of flows.
func (m *Mover) hasRoom(flows []*flow) bool {
	hasRoom := true
	for _, f := range flows {
		f.wasLimited = f.wasLimited || m.now < f.nextStartAt && f.isRateBinding
		hasRoom = hasRoom && m.now >= f.nextStartAt && f.runningCost < min(int(f.rate), maxRunningCost)
	}
	return hasRoom
}

// chargeTransfer charges byteCount to the rates of the flows of a transfer, and returns its running cost, which follows from estimatedBytes.
func (m *Mover) chargeTransfer(flows []*flow, transfer *txn.Transfer, estimatedBytes, byteCount int) int {
	keyCount := len(transfer.Keys)
	if transfer.Kind == txn.DropRows { // It loads the values, but neither sends nor writes them.
		estimatedBytes, byteCount, keyCount = estimatedBytes/4, byteCount/4, (keyCount+1)/2
	}
	cost, runningCost, load := byteCount+keyCostBytes*keyCount, estimatedBytes+keyCostBytes*keyCount, m.measureLoad(transfer)
	boundSeconds, faultSeconds := float64(keyCount)/maxKeysPerSecond, 0.0
	if load.delay > maxDelay { // The view shows it a round trip before the transfers do.
		faultSeconds = float64(cost) / minRate
	} else if load.isDegraded {
		faultSeconds = float64(keyCount) / degradedKeysPerSecond
	}
	for index, f := range flows {
		if limit := m.Goal.BytesPerSecond; limit > 0 && index == 1 {
			boundSeconds = max(boundSeconds, float64(byteCount)/float64(limit))
		}
		minSeconds := max(boundSeconds, faultSeconds)
		seconds := max(float64(cost)/f.rate, minSeconds)
		f.nextStartAt, f.isRateBinding = max(f.nextStartAt, m.now-maxBurstTime)+time.Duration(seconds*float64(time.Second)), seconds > minSeconds
		f.runningCost, f.boundRate = f.runningCost+runningCost, float64(cost)/boundSeconds
	}
	return runningCost
}

// finishTransfer passes the delay of a transfer to its flows.
func (m *Mover) finishTransfer(flows []*flow, action *Action, cost int) {
	load, trace := m.measureLoad(action.Request.Transfer), &action.Reply.Trace
	delay := max(load.delay, trace.ExecutionQueue+trace.ReportWait)
	if action.Err != nil {
		delay = math.MaxInt64
	}
	for _, f := range flows {
		f.runningCost -= cost
		f.adjustRate(m.now, delay, load)
	}
}

// adjustRate counts a transfer with delay. It slows the flow if a quarter of its transfers are delayed, and speeds it up if nearly none is.
func (f *flow) adjustRate(now, delay time.Duration, load groupLoad) {
	if f.finishedCount++; delay > maxIdleDelay {
		f.busyCount++
	}
	if delay > maxDelay {
		f.delayedCount++
	}
	if now-f.adjustedAt < adjustInterval {
		return
	}
	switch {
	case 4*f.delayedCount > f.finishedCount:
		if !f.wasDelayed {
			f.delayedRate = min(f.rate, f.boundRate)
		}
		if load.delay > maxDelay {
			f.safeRate = f.delayedRate / 2
		} else if !load.isDegraded { // A fault says nothing about the capacity after it.
			f.safeRate = min(f.safeRate, f.delayedRate*3/4)
		}
		f.rate, f.safeRate = max(min(f.rate, f.boundRate)*3/4, minRate), max(f.safeRate, minSafeRate)
	case !f.wasLimited || 10*f.delayedCount > f.finishedCount:
	case f.rate < f.safeRate && 4*f.busyCount <= f.finishedCount:
		f.rate = min(f.rate*4/3, f.safeRate)
	case f.rate < f.safeRate:
		f.rate = min(f.rate*8/7, f.safeRate)
	default:
		f.rate = min(f.rate*33/32, maxRate)
		f.safeRate = f.rate
	}
	f.wasDelayed = 4*f.delayedCount > f.finishedCount
	f.adjustedAt, f.wasLimited, f.finishedCount, f.busyCount, f.delayedCount = now, false, 0, 0, 0
}

// groupLoad is what the view shows of the groups of a transfer.
type groupLoad struct {
	delay      time.Duration
	isDegraded bool // A replica is not healthy.
}

// measureLoad takes two slow replicas of a group for an overload. One slow or absent replica is none, and it explains a late decision.
func (m *Mover) measureLoad(transfer *txn.Transfer) (load groupLoad) {
	for _, group := range [...]int{transfer.Source, transfer.Destination} {
		if group >= len(m.view.Groups) {
			continue
		}
		status, replicas := &m.view.Groups[group], m.view.Health[m.Layout.GetNode(0, group):][:m.Layout.RegionCount]
		if load.delay = max(load.delay, status.QueueDelay); slices.Max(replicas) == wire.Healthy {
			load.delay = max(load.delay, status.Lag)
			continue
		}
		load.isDegraded = true
		if first := slices.Index(replicas, wire.Slow); first >= 0 && slices.Contains(replicas[first+1:], wire.Slow) {
			load.delay = math.MaxInt64
		}
	}
	return load
}
