package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

// The values of Event.Kind.
const (
	EventPause       = "pause"
	EventThrottle    = "throttle"
	EventDiskStall   = "disk_stall"
	EventStop        = "stop"
	EventCrash       = "crash"
	EventDestroy     = "destroy"
	EventRollback    = "rollback"
	EventClockStep   = "clock_step"
	EventSetDrift    = "set_drift"
	EventSetRTT      = "set_rtt"
	EventSetLoss     = "set_loss"
	EventPartition   = "partition"
	EventAddGroup    = "add_group"
	EventRemoveGroup = "remove_group"
	// EventClientPause is performed by the load generator, not by an injector.
	EventClientPause = "client_pause"
)

// Event is one [[event]] table. A nil field is absent from the file.
type Event struct {
	Kind         string        `toml:"kind"`
	At           Seconds       `toml:"at_s"`
	Duration     *Milliseconds `toml:"duration_ms"`
	Targets      []string      `toml:"targets"`
	Period       *Seconds      `toml:"period_s"`
	Run          *Milliseconds `toml:"run_ms"`
	Stop         *Milliseconds `toml:"stop_ms"`
	Age          *Seconds      `toml:"age_s"`
	Step         *Milliseconds `toml:"step_ms"`
	DriftPPM     *float64      `toml:"drift_ppm"`
	Link         []int         `toml:"link"`
	RTT          *Milliseconds `toml:"rtt_ms"`
	LossRate     *float64      `toml:"loss_rate"`
	Sources      []int         `toml:"sources"`
	Destinations []int         `toml:"destinations"`
	Group        *int          `toml:"group"`
	OneWay       *bool         `toml:"one_way"`
}

// Never is the End of an Occurrence that is not reverted.
const Never = time.Duration(1<<63 - 1)

// Occurrence is one application of an event. An event with period_s has one
// per target.
type Occurrence struct {
	Event      *Event
	Start, End time.Duration
	Nodes      []topology.NodeID
	Label      string // The kind and the targets, for reports.
}

// GetOccurrences returns the occurrences of all events in order of Start.
func (s *Scenario) GetOccurrences() []Occurrence {
	var occurrences []Occurrence
	for i := range s.Events {
		event := &s.Events[i]
		if event.Period == nil {
			occurrences = append(occurrences, s.newOccurrence(event, event.At, event.Targets))
			continue
		}
		for index := range event.Targets {
			start := event.At + Seconds(index)**event.Period
			occurrences = append(occurrences, s.newOccurrence(event, start, event.Targets[index:index+1]))
		}
	}
	slices.SortStableFunc(occurrences, func(a, b Occurrence) int { return int(a.Start - b.Start) })
	return occurrences
}

// IsTerminated reports whether an event ends the process of node.
func (s *Scenario) IsTerminated(node topology.NodeID) bool {
	return slices.ContainsFunc(s.GetOccurrences(), func(o Occurrence) bool {
		return slices.Contains([]string{EventStop, EventCrash, EventDestroy, EventRollback}, o.Event.Kind) && slices.Contains(o.Nodes, node)
	})
}

// IsDestroyed reports whether an event destroys node permanently, or removes its group.
func (s *Scenario) IsDestroyed(node topology.NodeID) bool {
	return slices.ContainsFunc(s.GetOccurrences(), func(o Occurrence) bool {
		return o.Event.Kind == EventDestroy && o.End == Never && slices.Contains(o.Nodes, node) ||
			o.Event.Kind == EventRemoveGroup && *o.Event.Group == s.GetLayout().GetGroup(node)
	})
}

func (s *Scenario) newOccurrence(event *Event, start Seconds, targets []string) Occurrence {
	occurrence := Occurrence{Event: event, Start: start.ToDuration(), End: Never}
	if event.Duration != nil {
		occurrence.End = occurrence.Start + event.Duration.ToDuration()
	}
	for _, target := range targets {
		nodes, _ := parseTarget(target, s.getLayoutAt(start)) // validate has rejected malformed targets.
		occurrence.Nodes = append(occurrence.Nodes, nodes...)
	}
	slices.Sort(occurrence.Nodes)
	occurrence.Nodes = slices.Compact(occurrence.Nodes)
	subject := strings.Join(targets, ",")
	if event.Link != nil {
		subject = fmt.Sprint(event.Link)
	} else if event.Sources != nil {
		subject = fmt.Sprint(event.Sources, " from ", event.Destinations)
	} else if event.Group != nil {
		subject = fmt.Sprint(*event.Group)
	}
	occurrence.Label = strings.TrimSpace(event.Kind + " " + subject)
	return occurrence
}

var targetPattern = regexp.MustCompile(`^r(\d{1,4})(?:n(\d{1,4}))?$`)

func parseTarget(target string, layout topology.Layout) ([]topology.NodeID, error) {
	match := targetPattern.FindStringSubmatch(target)
	if match == nil {
		return nil, fmt.Errorf("%q is not of the form r2 or r2n1", target)
	}
	region, _ := strconv.Atoi(match[1]) // The pattern admits only small integers.
	first, last := 0, layout.GroupCount-1
	if match[2] != "" {
		first, _ = strconv.Atoi(match[2])
		last = first
	}
	if region >= layout.RegionCount || last >= layout.GroupCount {
		return nil, fmt.Errorf("%q is outside the cluster of %d regions with %d nodes each", target, layout.RegionCount, layout.GroupCount)
	}
	var nodes []topology.NodeID
	for group := first; group <= last; group++ {
		nodes = append(nodes, layout.GetNode(region, group))
	}
	return nodes, nil
}

// RTTTimeline gives the configured round-trip times, which set_rtt events change.
type RTTTimeline struct {
	starts   []time.Duration   // Ascending; the first precedes every request.
	farthest [][]time.Duration // By index of starts, then by region.
}

// GetRTTTimeline returns the timeline of the scenario.
func (s *Scenario) GetRTTTimeline() *RTTTimeline {
	changes := slices.DeleteFunc(s.GetOccurrences(), func(o Occurrence) bool { return o.Event.Kind != EventSetRTT })
	timeline := &RTTTimeline{starts: []time.Duration{-Never}}
	for _, change := range changes {
		timeline.starts = append(timeline.starts, change.Start, change.End)
	}
	slices.Sort(timeline.starts)
	timeline.starts = slices.Compact(timeline.starts)
	for _, start := range timeline.starts {
		farthest := make([]time.Duration, s.GetRegionCount())
		for region, row := range s.Network.RTT {
			farthest[region] = s.Network.LocalRTT.ToDuration()
			for other, rtt := range row {
				for _, change := range changes { // The latest active change prevails.
					if change.Start <= start && start < change.End && change.Event.IsOnLink(region, other) {
						rtt = *change.Event.RTT
					}
				}
				farthest[region] = max(farthest[region], rtt.ToDuration())
			}
		}
		timeline.farthest = append(timeline.farthest, farthest)
	}
	return timeline
}

// IsOnLink reports whether the event's link joins the two regions.
func (e *Event) IsOnLink(region, other int) bool {
	return len(e.Link) == 2 && (e.Link[0] == region && e.Link[1] == other || e.Link[0] == other && e.Link[1] == region)
}

// GetFarthestRTT returns the largest RTT from region that is configured at any
// instant from start to end. It is the denominator of a ratio.
func (t *RTTTimeline) GetFarthestRTT(region int, start, end time.Duration) time.Duration {
	var farthest time.Duration
	for i := len(t.starts) - 1; i >= 0; i-- {
		if t.starts[i] <= end {
			farthest = max(farthest, t.farthest[i][region])
		}
		if t.starts[i] <= start {
			break
		}
	}
	return farthest
}
