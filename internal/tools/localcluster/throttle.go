package localcluster

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// Throttle alternately suspends a process for Stop and lets it run for Run.
// The zero value lets it run.
type Throttle struct {
	Run, Stop time.Duration
}

// ThrottleRequest names the process that a child throttles.
type ThrottleRequest struct {
	Throttle
	ProcessID int
}

// Intervals describes the measured times between two signals.
type Intervals struct {
	Count    int
	Sum, Max time.Duration
}

// GetMean returns the mean length, or 0 if there is no interval.
func (i Intervals) GetMean() time.Duration { return i.Sum / time.Duration(max(i.Count, 1)) }

func (i *Intervals) merge(other Intervals) {
	i.Count, i.Sum, i.Max = i.Count+other.Count, i.Sum+other.Sum, max(i.Max, other.Max)
}

// ThrottleStatistics describes the intervals that a Throttle produced.
type ThrottleStatistics struct {
	Run, Stop Intervals
}

// SetThrottle replaces the node's throttle, which also applies to its later
// processes and yields to Pause. It returns the statistics of the previous one.
//
// A separate process sends the signals, with real-time priority if it may, so
// that neither a busy host nor this process's garbage collector delays them.
func (n *Node) SetThrottle(throttle Throttle) (ThrottleStatistics, error) {
	if throttle != (Throttle{}) && min(throttle.Run, throttle.Stop) <= 0 {
		return ThrottleStatistics{}, fmt.Errorf("throttle has Run %v and Stop %v, expected both to be positive", throttle.Run, throttle.Stop)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	err := n.stopThrottling()
	statistics := n.throttleStatistics
	n.throttle, n.throttleStatistics = throttle, ThrottleStatistics{}
	return statistics, errors.Join(err, n.startThrottling())
}

// startThrottling applies n.throttle to a process that is running. It needs n.mutex.
func (n *Node) startThrottling() (err error) {
	if n.isThrottling || n.throttle == (Throttle{}) || !n.isRunning() || n.paused {
		return nil
	}
	if n.throttler == nil {
		if n.throttler, err = startProcess(n); err != nil {
			return fmt.Errorf("start the throttling process of node %s: %w", n.name, err)
		}
	}
	err = n.throttler.callChild("StartThrottle", ThrottleRequest{n.throttle, n.process.command.Process.Pid}, nil)
	n.isThrottling = err == nil
	return err
}

// stopThrottling returns after the last signal, which is SIGCONT. It needs n.mutex.
func (n *Node) stopThrottling() error {
	if !n.isThrottling {
		return nil
	}
	n.isThrottling = false
	var statistics ThrottleStatistics
	err := n.throttler.callChild("StopThrottle", struct{}{}, &statistics)
	n.throttleStatistics.Run.merge(statistics.Run)
	n.throttleStatistics.Stop.merge(statistics.Stop)
	return err
}

// maxSleep bounds the time in which a throttleLoop notices its end.
const maxSleep = 20 * time.Millisecond

// throttleLoop is the child's side of a Throttle.
type throttleLoop struct {
	isStopping atomic.Bool
	ended      chan error
	statistics ThrottleStatistics
}

// StartThrottle starts to signal a process.
func (c *Controller) StartThrottle(request ThrottleRequest, _ *struct{}) error {
	target, err := os.FindProcess(request.ProcessID)
	if err != nil {
		return err
	}
	if err := setRealTimePriority(); err != nil {
		slog.Warn("throttling without real-time priority, so a busy host lengthens the intervals", "error", err)
	}
	loop := &throttleLoop{ended: make(chan error, 1)}
	c.throttleLoop.Store(loop)
	go func() { loop.ended <- errors.Join(loop.sendSignals(target, request.Throttle), target.Release()) }()
	return nil
}

// StopThrottle reverts StartThrottle.
func (c *Controller) StopThrottle(_ struct{}, statistics *ThrottleStatistics) error {
	loop := c.throttleLoop.Swap(nil)
	if loop == nil {
		return errors.New("this process is not throttling another")
	}
	loop.isStopping.Store(true)
	err := <-loop.ended
	*statistics = loop.statistics
	return err
}

func (l *throttleLoop) sendSignals(target *os.Process, throttle Throttle) error {
	// Deadlines are absolute, so the usual delay of a wake-up cancels out. A longer
	// delay shifts the schedule instead of shortening the next interval.
	tolerance := min(throttle.Run, throttle.Stop) / 5
	deadline := time.Now()
	for {
		for _, phase := range [...]struct {
			signal    syscall.Signal
			length    time.Duration
			intervals *Intervals
		}{{syscall.SIGSTOP, throttle.Stop, &l.statistics.Stop}, {syscall.SIGCONT, throttle.Run, &l.statistics.Run}} {
			start := time.Now()
			if err := target.Signal(phase.signal); err != nil {
				return ignoreExited(err)
			}
			deadline = deadline.Add(max(start.Sub(deadline)-tolerance, 0) + phase.length)
			for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
				if l.isStopping.Load() {
					return ignoreExited(target.Signal(syscall.SIGCONT))
				}
				sleepPrecisely(min(remaining, maxSleep))
			}
			length := time.Since(start)
			phase.intervals.merge(Intervals{Count: 1, Sum: length, Max: length})
		}
	}
}

func ignoreExited(err error) error {
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	}
	return err
}
