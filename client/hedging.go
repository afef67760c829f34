package client

import (
	"slices"
	"time"
)

const (
	// One of three nodes that pauses every 2 s needs hedges for 3% of the requests.
	// The burst covers the outstanding requests of a node at 50,000 per second.
	hedgeTokensPerRequest = 0.1
	maxHedgeTokens        = 10000
)

// hedgeAttempts sends calls of e, which is overdue or has lost its connection, to
// a second node. A write that e has stamped waits until its result is due, because
// e may yet recover and the standby has no result before that. Any other call
// needs a new attempt, so it cannot wait. Nor can any if only other regions are left.
func (c *Client) hedgeAttempts(e *endpoint, now time.Duration) {
	needsHedge := func(a *attempt) bool { return a.call != nil && !a.isHedged && !a.call.isFinished }
	// While e works, whatever delays its results would delay those of a farther region too. Without
	// a connection the alternative is a retry, which gets no copy of a result, so a stalled node will do.
	isCandidate := func(other *endpoint) bool {
		return other.isUsable(now) && (!other.isStalled() || !e.isConnected) && (other.region.rank <= e.region.rank || e.isSilent || !e.isUsable(now))
	}
	if e.findAttempt(&e.unhedgedTag, needsHedge) == nil || !slices.ContainsFunc(c.endpoints, isCandidate) {
		return
	}
	standbys := c.findStandbys(e)
	mayWait := e.isConnected && slices.ContainsFunc(c.endpoints, func(other *endpoint) bool { return other.region == e.region && isCandidate(other) })
	for index := int(e.unhedgedTag - e.firstTag); index < len(e.attempts) && c.hedgeBudget.hasToken(); index++ {
		original := &e.attempts[index]
		call := original.call
		if !needsHedge(original) || !slices.Contains(call.outstanding[:], nil) {
			continue
		}
		hasCopy := (original.isStamped || original.isHedge) && !call.isReadOnly
		if hasCopy && !original.isHedge && mayWait && original.dueAt > now {
			continue
		}
		target := c.selectHedgeTarget(call, standbys, hasCopy, isCandidate, now)
		if target == nil {
			continue
		}
		if e.isConnected && !target.region.isRemote() && !c.confirmEndpoint(target, now) {
			return
		}
		c.hedgeBudget.takeToken()
		if original.isHedged = true; call.HedgeDelay == 0 {
			call.HedgeDelay = now - call.submittedAt
		}
		c.enqueueCall(target, call, slices.Contains(standbys[:], target), now)
	}
}

// selectHedgeTarget returns an endpoint for which isCandidate holds, or nil. The standbys
// receive the results of the first node's attempts, so even a slow one is better
// than starting over if hasCopy. The request ID prevents a second effect.
func (c *Client) selectHedgeTarget(call *call, standbys [2]*endpoint, hasCopy bool, isCandidate func(*endpoint) bool, now time.Duration) *endpoint {
	var slowStandby *endpoint
	for _, standby := range standbys {
		switch {
		case standby == nil || !isCandidate(standby) || standby == call.lastEndpoint || slices.Contains(call.outstanding[:], standby):
		case !standby.isAvoided():
			return standby
		case hasCopy && slowStandby == nil:
			slowStandby = standby
		}
	}
	if slowStandby != nil {
		return slowStandby
	}
	return c.selectEndpoint(call, isCandidate, now)
}

// confirmEndpoint reports whether e has been heard within hedgeLag, and pings it
// if not. A client that reads none of its sockets thus sends no hedges within
// its region. For a remote node, the ping would cost more time than there is.
func (c *Client) confirmEndpoint(e *endpoint, now time.Duration) bool {
	isHeard := now-e.lastHeardAt < hedgeLag
	if !isHeard {
		e.sendPing(c.requestCount, now)
	}
	return isHeard
}

// findStandbys returns the standby of e and that node's standby. Either may be nil.
func (c *Client) findStandbys(e *endpoint) (standbys [2]*endpoint) {
	if standbys[0] = c.findStandby(e); standbys[0] != nil {
		standbys[1] = c.findStandby(standbys[0])
	}
	return standbys
}

// findStandby returns the connected endpoint of the standby of e, or nil.
func (c *Client) findStandby(e *endpoint) *endpoint {
	for _, other := range c.endpoints {
		if other.isConnected && other.node.Name == e.node.StandbyName && other.node.Name != e.node.Name && other.node.ClusterID == e.node.ClusterID {
			return other
		}
	}
	return nil
}
