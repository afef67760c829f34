package emulated

import (
	"context"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

// describeAllNodes returns a cluster file with every group that the scenario ever has.
func (c *cluster) describeAllNodes() *config.Cluster {
	var groups []int
	for group := range c.Scenario.GetFinalLayout().GroupCount {
		groups = append(groups, group)
	}
	return c.processes.NewTarget(groups...)
}

// changeGroups performs the events that add and remove groups, whose time 0 is start. Each must
// end before the next, and before the load. After one that does not, it performs no other.
func (c *cluster) changeGroups(ctx context.Context, start time.Time, findings *audit.Findings) error {
	changes := slices.DeleteFunc(c.Scenario.GetOccurrences(), func(o scenario.Occurrence) bool { return !o.Event.IsTopologyChange() })
	for index, change := range changes {
		deadline := c.Scenario.Duration.ToDuration()
		if index+1 < len(changes) {
			deadline = changes[index+1].Start
		}
		if err := load.SleepUntil(ctx, start.Add(change.Start)); err != nil {
			return err
		}
		groups := c.Scenario.ListGroupsAt(change.Event.At)
		if change.Event.Kind == scenario.EventAddGroup {
			if err := c.injector.updateGroup(groups[len(groups)-1], (*faultyNode).startAdded); err != nil {
				return err
			}
		}
		changeContext, cancel := context.WithDeadline(ctx, start.Add(deadline))
		err := c.processes.ApplyTopology(changeContext, groups...)
		if cancel(); err != nil {
			findings.AddViolation(audit.GroupsChanged, "%s at %v, until %v: %v", change.Label, change.Start, deadline, err)
			return ctx.Err()
		}
		findings.Merge(audit.Invariant{Name: audit.GroupsChanged})
		c.Progress.Printf("%s took %.1f s", change.Label, (time.Since(start) - change.Start).Seconds())
		if change.Event.Kind == scenario.EventRemoveGroup {
			if err := c.injector.updateGroup(*change.Event.Group, (*faultyNode).stopRemoved); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i *injector) updateGroup(group int, update func(*faultyNode, *scenario.Occurrence) error) error {
	layout, occurrence := i.processes.GetLayout(), new(scenario.Occurrence)
	for region := range layout.RegionCount {
		occurrence.Nodes = append(occurrence.Nodes, layout.GetNode(region, group))
	}
	return i.updateNodes(occurrence, update)
}

func (n *faultyNode) startAdded(*scenario.Occurrence) error {
	if n.killCount > 0 {
		return nil
	}
	return n.Restart()
}

// stopRemoved counts as a kill that is never reverted.
func (n *faultyNode) stopRemoved(*scenario.Occurrence) error {
	n.killCount++
	return n.Stop()
}
