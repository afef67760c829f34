package simulation

import (
	"math"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
)

// sharedMachine is a virtual machine that loses CPU time to other tenants. journal/simulator-calibration.md has the
// measurements to which its constants are fitted.
type sharedMachine struct {
	*script
	host    *host
	endTime time.Duration
	// slowness is the factor of its processor on all costs.
	slowness float64
	// contention is a further factor, and cpuTime the sum over the roles at its last update.
	contention float64
	cpuTime    time.Duration
	// stolenShare varies around usualShare, by second.
	usualShare, stolenShare float64
}

// stallModel describes lognormal stalls.
type stallModel struct {
	// They take baseShare of the time, and stealFactor times the stolen share.
	baseShare, stealFactor float64
	medianFactor, sigma    float64
}

var (
	threadStalls = stallModel{baseShare: 0.01, stealFactor: 1, medianFactor: 1, sigma: 1}
	// The tunnel is half busy, so after a stall it also needs time to catch up.
	tunnelStalls = stallModel{baseShare: 0.03, stealFactor: 0.8, medianFactor: 1.5, sigma: 1.1}
)

// shareMachine gives h a random speed, and stalls its threads and its tunnel until endTime. medianShare is the
// median over all machines of the stolen CPU time.
func (s *script) shareMachine(h *host, medianShare float64, endTime time.Duration) {
	m := &sharedMachine{script: s, host: h, endTime: endTime, slowness: min(max(math.Exp(0.2*s.NormFloat64()), 0.7), 1.4)}
	if m.updateContention(); medianShare == 0 {
		return
	}
	m.usualShare = medianShare * math.Exp(s.NormFloat64())
	m.varyStolenShare(s.drawUniform(0, time.Second))
	for _, role := range []protocol.Role{protocol.RoleNetwork, protocol.RoleExecution, protocol.RoleEvaluator} {
		m.scheduleStall(threadStalls, func(stall time.Duration) { h.process.threads.stallThread(role, stall) })
	}
	m.scheduleStall(tunnelStalls, func(stall time.Duration) { h.process.threads.tunnel.stalledUntil = s.now + stall })
}

// updateContention raises all costs while the roles together use more than usualCoreCount. Their threads then
// wait longer for the cores that the tunnel and the store leave, and their data no longer fits the caches.
func (m *sharedMachine) updateContention() {
	const interval, usualCoreCount, slope, maxContention = 50 * millisecond, 0.7, 0.8, 1.5
	if p := m.host.process; p != nil {
		previousTime := m.cpuTime
		m.cpuTime = 0
		for role := range p.threads.roles {
			m.cpuTime += p.threads.roles[role].usage.cpuTime
		}
		coreCount := float64(m.cpuTime-previousTime) / float64(interval) / max(m.contention, 1)
		m.contention = min(1+slope*max(coreCount-usualCoreCount, 0), maxContention)
		p.threads.costFactor = m.slowness * m.contention
	}
	if m.now < m.endTime {
		m.scheduleEvent(interval, m.updateContention)
	}
}

// varyStolenShare draws the share for the next duration.
func (m *sharedMachine) varyStolenShare(duration time.Duration) {
	const maxStolenShare = 0.6
	if m.stolenShare = min(m.usualShare*math.Exp(0.6*m.NormFloat64()), maxStolenShare); m.now < m.endTime {
		m.scheduleEvent(duration, func() { m.varyStolenShare(time.Second) })
	}
}

func (m *sharedMachine) scheduleStall(model stallModel, startStall func(time.Duration)) {
	const maxStall = 150 * millisecond
	share := model.baseShare + model.stealFactor*m.stolenShare
	median := scaleDuration(600*microsecond+scaleDuration(2600*microsecond, m.stolenShare), model.medianFactor)
	meanGap := scaleDuration(median, math.Exp(model.sigma*model.sigma/2)*(1-share)/share)
	m.scheduleEvent(m.drawExponential(meanGap), func() {
		stall := min(scaleDuration(median, math.Exp(model.sigma*m.NormFloat64())), maxStall)
		if m.host.process != nil {
			startStall(stall)
		}
		if m.now < m.endTime {
			m.scheduleEvent(stall, func() { m.scheduleStall(model, startStall) })
		}
	})
}
