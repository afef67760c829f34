package snapshot

import (
	"slices"
	"time"
)

const (
	// A peer that has sent no hash for witnessTimeout counts as unavailable. That bounds the wait for a late cut, or after a failure.
	witnessTimeout = 10 * time.Second
	// An unavailable peer is asked for one hash in each witnessProbeInterval.
	witnessProbeInterval = 30 * time.Second
)

// action is the next step in the verification of one part of a snapshot.
type action int

const (
	actionAsk  action = iota // Request the hash from decision.peer.
	actionWait               // Decide again after MinSourceRetryDelay.
	// The others are final.
	actionAccept           // A second peer has the same rows, and more peers have these than any others.
	actionAcceptUnverified // No other peer is available, and none has contradicted the supplier.
	actionChangeSupplier   // More peers agree on other rows.
	actionRefuse           // The peers differ, and no majority shows which rows are correct.
)

type decision struct {
	action action
	peer   int
}

// comparison holds what the peers have answered for one part.
type comparison struct {
	supplier int            // The peer whose rows were received.
	hashes   map[int]uint64 // By peer, the supplier included.
}

// countEqual returns the number of peers that have answered with hash.
func (c *comparison) countEqual(hash uint64) (peerCount int) {
	for _, other := range c.hashes {
		if other == hash {
			peerCount++
		}
	}
	return peerCount
}

// countRivals returns the size of the largest set of peers that agree on something other than hash.
func (c *comparison) countRivals(hash uint64) (peerCount int) {
	for _, other := range c.hashes {
		if other != hash {
			peerCount = max(peerCount, c.countEqual(other))
		}
	}
	return peerCount
}

// witness is what is known of one peer.
type witness struct {
	// isContradicted is set once the peer's rows have differed from those of as many or more peers, in this copy or an earlier one.
	isContradicted bool
	// failingSince is zero unless the last request has failed.
	failingSince, retryAt time.Time
	isUnavailable         bool
}

// arbiter decides whether the parts of a snapshot are accepted. It has no I/O and reads no clock. Time decides
// only whether an uncontradicted part is verified; no timeout makes a contradicted one acceptable.
type arbiter struct {
	witnesses []witness // By peer.
	// absentPartyCount is the number of contradicted replicas that are none of the peers.
	absentPartyCount int
	hasOneHolder     bool // No peer but the supplier holds the snapshot.
	nextPeer         int  // Spreads the requests.
}

// decideAction returns the next step for c.
func (a *arbiter) decideAction(c *comparison, now time.Time) decision {
	hash := c.hashes[c.supplier]
	equalCount, rivalCount := c.countEqual(hash), c.countRivals(hash)
	hasUncontradicted, mayAnswerLater, missingPartyCount := false, false, a.absentPartyCount
	for peer, w := range a.witnesses {
		answer, hasAnswered := c.hashes[peer]
		hasUncontradicted = hasUncontradicted || hasAnswered && answer == hash && !w.isContradicted
		mayAnswerLater = mayAnswerLater || !hasAnswered && !w.isUnavailable
		if w.isContradicted && !hasAnswered {
			missingPartyCount++
		}
	}
	// Contradicted peers may agree on the error, unless those that they differed from now agree too.
	isCredible := hasUncontradicted || equalCount > 1 && missingPartyCount == 0
	if isCredible && equalCount > 1 && rivalCount == 0 {
		return decision{action: actionAccept}
	}
	if !a.hasOneHolder {
		if peer, isFound := a.choosePeer(c, now); isFound {
			return decision{actionAsk, peer}
		} else if mayAnswerLater {
			return decision{action: actionWait}
		}
	}
	// A peer that was outvoted may be quarantined by now. No answer of the missing parties could change this outcome.
	isCredible = isCredible || equalCount > max(rivalCount+missingPartyCount, 1)
	switch {
	case rivalCount > equalCount:
		return decision{action: actionChangeSupplier}
	case rivalCount == equalCount || !isCredible:
		return decision{action: actionRefuse}
	case equalCount == 1:
		return decision{action: actionAcceptUnverified}
	}
	return decision{action: actionAccept}
}

// choosePeer prefers a peer that is not failing. A request to a failing one postpones the next, because it may take long to fail.
func (a *arbiter) choosePeer(c *comparison, now time.Time) (chosen int, isFound bool) {
	for offset := range a.witnesses {
		peer := (a.nextPeer + offset) % len(a.witnesses)
		if _, hasAnswered := c.hashes[peer]; hasAnswered || now.Before(a.witnesses[peer].retryAt) {
			continue
		}
		if w := &a.witnesses[peer]; !isFound || w.failingSince.IsZero() && !a.witnesses[chosen].failingSince.IsZero() {
			chosen, isFound = peer, true
		}
	}
	if w := &a.witnesses[chosen]; isFound && !w.failingSince.IsZero() {
		w.postponeRetry(now)
	}
	a.nextPeer = chosen + 1
	return chosen, isFound
}

func (w *witness) postponeRetry(now time.Time) {
	if w.retryAt = now.Add(MinSourceRetryDelay); w.isUnavailable {
		w.retryAt = now.Add(witnessProbeInterval)
	}
}

// recordFailure takes the failure at now of a request from requestedAt.
func (a *arbiter) recordFailure(peer int, requestedAt, now time.Time) {
	w := &a.witnesses[peer]
	if w.failingSince.IsZero() {
		w.failingSince = requestedAt
	}
	w.isUnavailable = now.Sub(w.failingSince) >= witnessTimeout
	w.postponeRetry(now)
}

// recordHash adds the answer of peer to c, and returns the peers that it has newly contradicted, in ascending order.
func (a *arbiter) recordHash(c *comparison, peer int, hash uint64) (contradicted []int) {
	a.witnesses[peer], c.hashes[peer] = witness{isContradicted: a.witnesses[peer].isContradicted}, hash
	for other, answer := range c.hashes {
		if w := &a.witnesses[other]; !w.isContradicted && c.countRivals(answer) >= c.countEqual(answer) {
			w.isContradicted, contradicted = true, append(contradicted, other)
		}
	}
	slices.Sort(contradicted)
	return contradicted
}
