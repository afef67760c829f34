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

// Every delay is judged against a reference, that of the fastest nodes, so neither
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
	isSlow    bool // A mean is too high.
	isLagging bool // The node says so.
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

func (c *Client) recordPong(e *endpoint, now time.Duration) {
	e.isPongAwaited = false
	e.addSample(stepPong, now-e.lastPingAt-e.getTransferTime())
	// A slow node gets no calls that could correct its other means.
	for step := stepStamp; e.isSlow && !e.isStalled() && step < stepCount; step++ {
		if e.means[step] > c.references[step] {
			e.addSample(step, c.references[step])
		}
	}
}

func (e *endpoint) getTransferTime() time.Duration {
	return time.Duration(e.unstampedBytes) * transferTimePerByte
}

// updateReferences sets each reference to the lower quartile of the nodes' means.
func (c *Client) updateReferences() {
	var buffer [32]time.Duration
	for step := range stepCount {
		means := buffer[:0]
		for _, e := range c.endpoints {
			if e.hasSample[step] {
				means = append(means, e.means[step])
			}
		}
		if slices.Sort(means); len(means) > 0 {
			c.references[step] = means[(len(means)-1)/4]
		}
	}
	c.references[stepStamp] = max(c.references[stepStamp], c.references[stepPong])
}

// updateSlowness sets e.isSlow, which stays set until the means are well within
// their limits.
func (c *Client) updateSlowness(e *endpoint) {
	wasSlow := e.isSlow
	e.isSlow = false
	for step, reference := range c.references {
		tolerance := reference + slowMargins[step]
		if wasSlow {
			tolerance /= 2
		}
		e.isSlow = e.isSlow || e.means[step] > reference+tolerance
	}
}

// measureLag returns the lag of e at a time. A late result counts only while no
// later call has one: otherwise its keys delay it, and would on any other node.
func (c *Client) measureLag(e *endpoint, at time.Duration) (lag time.Duration) {
	if e.isPongAwaited {
		lag = at - e.lastPingAt - e.getTransferTime() - 2*c.references[stepPong]
	}
	if oldest := e.findUnstampedAttempt(); oldest != nil {
		lag = max(lag, at-oldest.startedAt-e.getTransferTime()-2*c.references[stepStamp])
	}
	if next := e.findNextResult(); next != nil && next.isStamped {
		lag = max(lag, at-next.dueAt-2*c.references[stepResult])
	}
	return lag
}
