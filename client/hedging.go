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
	// A node that still runs broadcastTime after an acknowledgement has sent that attempt to the replicas, or stamped another.
	broadcastTime = 15 * time.Millisecond
)

// hedgeAttempts sends calls of e, which is overdue or has lost its connection, to
// a second node. A write or a logged read that e has stamped waits until its result is due, because
// e may yet recover and the standby has no result before that. Any other call
// needs a new attempt, so it cannot wait. Nor can one whose stamp is the last message
// of e, which may have stopped before the broadcast, or any if only other regions are left.
func (c *Client) hedgeAttempts(e *endpoint, now time.Duration) {
	needsHedge := func(a *attempt) bool { return a.call != nil && !a.isHedged && !a.call.isFinished }
	// While e works, whatever delays its results would delay those of a farther region too. If it is
	// silent or replies late, a node whose results are late will do: they may be late for the same reason. Without a connection the
	// alternative is a retry, which gets no copy of a result, so any will do.
	isCandidate := func(other *endpoint) bool {
		return other.isUsable(now) && (!other.isStalled() || e.isSilent && !other.isSilent || e.repliesLate() && !other.repliesLate() || !e.isConnected) &&
			(other.region.rank <= e.region.rank || e.isSilent || !e.isUsable(now))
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
		mayBeUnsent := !original.isStamped || e.isSuspect && e.lastHeardAt-original.stampedAt < tickInterval
		if !mayBeUnsent && e.isConnected && !e.isStalled() { // The node is only suspect.
			continue
		}
		hasCopy := (original.isStamped || original.isHedge) && (!call.isReadOnly || call.isResultCopied)
		if hasCopy && !original.isHedge && mayWait && !mayBeUnsent && original.dueAt > now {
			continue
		}
		target := c.selectHedgeTarget(call, standbys, hasCopy, isCandidate, now)
		if target == nil {
			continue
		}
		if replica := c.findReplica(e, target.region); hasCopy && replica != nil && isCandidate(replica) && !slices.Contains(call.outstanding[:], replica) {
			target = replica
		}
		if e.isConnected && !target.region.isRemote() && !c.confirmEndpoint(target, now) {
			return
		}
		c.hedgeBudget.takeToken()
		if original.isHedged = true; call.HedgeDelay == 0 {
			call.HedgeDelay = now - call.submittedAt
		}
		isStandby := slices.Contains(standbys[:], target)
		isOriginalStamped := isStandby && hasCopy && original.isStamped && e.lastHeardAt-original.stampedAt >= broadcastTime
		c.enqueueCall(target, call, isStandby || hasCopy && target.isReplicaOf(e), now)
		target.attempts[len(target.attempts)-1].isOriginalStamped = isOriginalStamped
	}
}

// selectHedgeTarget returns an endpoint for which isCandidate holds, or nil. The standbys
// receive the results of the first node's attempts, so even a slow one is better
// than starting over if hasCopy. The request ID prevents a second effect.
func (c *Client) selectHedgeTarget(call *call, standbys [2]*endpoint, hasCopy bool, isCandidate func(*endpoint) bool, now time.Duration) *endpoint {
	var slowStandby *endpoint
	hasLateStandby := false
	for _, standby := range standbys {
		switch {
		case standby == nil || standby == call.lastEndpoint || slices.Contains(call.outstanding[:], standby):
		case !isCandidate(standby):
			hasLateStandby = hasLateStandby || standby.isUsable(now) && !standby.repliesLate()
		case !standby.isAvoided():
			return standby
		case hasCopy && slowStandby == nil:
			slowStandby = standby
		}
	}
	if slowStandby != nil || hasCopy && hasLateStandby { // Whatever delays the results of both nodes would delay a new attempt.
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

// findReplica returns the connected endpoint in r that is another replica of the group of e, or nil.
// It gets copies of the results of e while no standby of e is healthy.
func (c *Client) findReplica(e *endpoint, r *region) *endpoint {
	for _, other := range c.endpoints {
		if other.isConnected && other.region == r && other.isReplicaOf(e) {
			return other
		}
	}
	return nil
}

func (e *endpoint) isReplicaOf(other *endpoint) bool {
	return e.node.Region != other.node.Region && e.node.Group == other.node.Group && len(e.node.ReplicaAddresses) > 0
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
