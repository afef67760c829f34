package client

import (
	"slices"
	"time"
)

// step is something that the client waits for at a node.
type step int

const (
	stepPong   step = iota // From a ping to its pong: whether the process runs.
	stepStamp              // From a call to its acknowledgement.
	stepResult             // From the time at which a result is due to its arrival.
	stepCount
)

// Every delay is judged against a reference, that of the fastest nodes of the region, so neither
// a distant region nor a cluster-wide overload makes a node suspect. The lag of a
// node is by how much its longest current wait exceeds twice the reference.
// journal/hedging.md names the test that each constant serves.
const (
	// From avoidLag a node gets no new calls, and from hedgeLag its calls are hedged.
	avoidLag = 8 * time.Millisecond
	hedgeLag = 20 * time.Millisecond
	// A node that owes a pong or a stamp is suspect from minSuspectLag plus one and a half times the longest such lag that
	// has ended before hedgeLag, at any node and within briefStallMemory. Results do not count, since theirs scatter whenever a replica is down.
	minSuspectLag    = time.Millisecond
	briefStallMemory = time.Second
	// A healthy node replies within maxUsualReplyWait, whatever the reference: a stamping period and the ticks at both ends.
	maxUsualReplyWait = 10 * time.Millisecond
	// transferTimePerByte, 100 MB/s, allows for large requests.
	transferTimePerByte = 10 * time.Nanosecond
	// A mean delay moves by 1/sampleWeight of its distance from each sample.
	sampleWeight = 8
)

// slowMargins holds by how much a mean delay may exceed twice its reference.
var slowMargins = [stepCount]time.Duration{1500 * time.Microsecond, 3 * time.Millisecond, 10 * time.Millisecond}

// delays describes how promptly one node answers.
type delays struct {
	means     [stepCount]time.Duration
	hasSample [stepCount]bool
	lag       time.Duration
	replyLag  time.Duration // The part of lag that omits results.
	roundTrip time.Duration // The recent minimum delay of a pong.
	lateUntil time.Duration // See latePenalty.
	isLate    bool          // See minLateDelay.
	isSilent  bool          // It owes a pong or stamp, and has sent nothing for hedgeLag.
	isSuspect bool          // See minSuspectLag.
	isSlow    bool          // A mean is too high.
	isLagging bool          // The node says so.
}

func (d *delays) isStalled() bool { return d.lag >= avoidLag }
func (d *delays) isOverdue() bool { return d.lag >= hedgeLag }
func (d *delays) isAvoided() bool { return d.isStalled() || d.isSuspect || d.isSlow || d.isLagging }

// briefStalls holds the longest reply lags that ended before hedgeLag, in this and the previous half of briefStallMemory.
type briefStalls struct {
	current, previous time.Duration
	rotatedAt         time.Duration
}

func (b *briefStalls) expireLags(now time.Duration) {
	if elapsed := now - b.rotatedAt; elapsed >= briefStallMemory {
		*b = briefStalls{rotatedAt: now}
	} else if elapsed >= briefStallMemory/2 {
		*b = briefStalls{previous: b.current, rotatedAt: now}
	}
}

func (b *briefStalls) getSuspectLag() time.Duration {
	return min(minSuspectLag+max(b.current, b.previous)*3/2, hedgeLag)
}

// repliesLate reports whether the pongs or stamps of e are late, now or on average. Unlike late results, that is the node's own delay.
func (e *endpoint) repliesLate() bool {
	return e.isSuspect || e.replyLag >= avoidLag || e.exceedsMean(stepPong) || e.exceedsMean(stepStamp)
}

func (d *delays) addSample(step step, sample time.Duration) {
	if sample = max(sample, 0); d.hasSample[step] {
		d.means[step] += (sample - d.means[step]) / sampleWeight
	} else {
		d.means[step], d.hasSample[step] = sample, true
	}
}

// recordDelay adds a measured delay to the mean of e.
func (c *Client) recordDelay(e *endpoint, step step, delay, now time.Duration) {
	if e.addSample(step, delay); c.isLateDelay(e, step, min(delay, e.means[step])) {
		e.lateUntil = now + latePenalty
	}
}

func (e *endpoint) recordPong(now time.Duration) {
	// The estimate can rise by a sixteenth per pong, so it follows a new route but not a pause.
	e.isPongAwaited, e.roundTrip = false, getKnownMinimum(max(now-e.lastPingAt, 1), e.roundTrip+e.roundTrip/16)
	e.addSample(stepPong, now-e.lastPingAt-e.getTransferTime())
	// A slow node gets no calls that could correct its other means.
	for step := stepStamp; e.isSlow && !e.isStalled() && step < stepCount; step++ {
		if reference := e.region.references[step]; e.means[step] > reference {
			e.addSample(step, reference)
		}
	}
}

func (e *endpoint) getTransferTime() time.Duration {
	return time.Duration(e.unstampedBytes) * transferTimePerByte
}

// updateReferences sets each reference to the lower quartile of the members' means.
func (r *region) updateReferences(members []*endpoint) {
	var buffer [32]time.Duration
	for step := range stepCount {
		means := buffer[:0]
		for _, e := range members {
			if e.hasSample[step] {
				means = append(means, e.means[step])
			}
		}
		if slices.Sort(means); len(means) > 0 {
			r.references[step] = means[(len(means)-1)/4]
		}
	}
	r.references[stepStamp] = max(r.references[stepStamp], r.references[stepPong])
}

// updateSlowness sets e.isSlow, which stays set until the means are well within
// their limits.
func (e *endpoint) updateSlowness() {
	e.isSlow = e.exceedsMean(stepPong) || e.exceedsMean(stepStamp) || e.exceedsMean(stepResult)
}

// exceedsMean reports whether the mean of step is above its limit, which is lower while e is slow.
func (e *endpoint) exceedsMean(step step) bool {
	reference := e.region.references[step]
	tolerance := reference - e.region.getDistance(step) + slowMargins[step]
	if e.isSlow {
		tolerance /= 2
	}
	return e.means[step] > reference+tolerance
}

// measureLag updates the lag of e as of a time. A late result counts only while no
// later call has one: otherwise its keys delay it, and would on any other node.
func (c *Client) measureLag(e *endpoint, at time.Duration) {
	var waits [stepCount]time.Duration
	if e.isPongAwaited {
		waits[stepPong] = at - e.lastPingAt - e.getTransferTime()
	}
	if oldest := e.findUnstampedAttempt(); oldest != nil {
		waits[stepStamp] = at - oldest.startedAt - e.getTransferTime()
	}
	if next := e.findNextResult(); next != nil && next.isStamped {
		waits[stepResult] = at - next.dueAt
	}
	previousLag := e.replyLag
	e.lag, e.replyLag, e.isLate = 0, 0, false
	for step := range stepCount {
		lag := waits[step] - e.region.getAllowedWait(step)
		e.lag, e.isLate = max(e.lag, lag), e.isLate || c.isLateDelay(e, step, waits[step])
		if step != stepResult {
			e.replyLag = max(e.replyLag, lag)
		}
	}
	if e.replyLag < previousLag && previousLag < hedgeLag {
		c.briefStalls.current = max(c.briefStalls.current, previousLag)
	}
	e.isSuspect = e.replyLag >= c.briefStalls.getSuspectLag() && max(waits[stepPong], waits[stepStamp]) >= maxUsualReplyWait
	e.isSilent = min(e.replyLag, at-e.lastHeardAt) >= hedgeLag
}
