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
	// They are hedged from avoidLag, unless some node's stall has ended before hedgeLag within briefStallMemory.
	briefStallMemory = time.Second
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
	roundTrip time.Duration // The recent minimum delay of a pong.
	lateUntil time.Duration // See latePenalty.
	isLate    bool          // See minLateDelay.
	isSilent  bool          // It owes a pong or stamp, and has sent nothing for hedgeLag.
	isSlow    bool          // A mean is too high.
	isLagging bool          // The node says so.
}

func (d *delays) isStalled() bool { return d.lag >= avoidLag }
func (d *delays) isOverdue() bool { return d.lag >= hedgeLag }
func (d *delays) isAvoided() bool { return d.isStalled() || d.isSlow || d.isLagging }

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
	wasSlow := e.isSlow
	e.isSlow = false
	for step := range stepCount {
		reference := e.region.references[step]
		tolerance := reference - e.region.getDistance(step) + slowMargins[step]
		if wasSlow {
			tolerance /= 2
		}
		e.isSlow = e.isSlow || e.means[step] > reference+tolerance
	}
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
	e.lag, e.isLate, e.isSilent = 0, false, false
	for step := range stepCount {
		lag := waits[step] - e.region.getAllowedWait(step)
		e.lag, e.isLate = max(e.lag, lag), e.isLate || c.isLateDelay(e, step, waits[step])
		e.isSilent = e.isSilent || step != stepResult && min(lag, at-e.lastHeardAt) >= hedgeLag
	}
}
