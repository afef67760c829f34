package scenario

import (
	"slices"

	"github.com/forestamp/forestamp/internal/topology"
)

// IsTopologyChange reports whether the event adds or removes a group.
func (e *Event) IsTopologyChange() bool { return e.Kind == EventAddGroup || e.Kind == EventRemoveGroup }

// GetFinalLayout returns the layout with every group that the scenario ever has.
func (s *Scenario) GetFinalLayout() topology.Layout { return s.getLayoutAt(s.Duration) }

// getLayoutAt returns the layout with the groups that have been added by instant.
func (s *Scenario) getLayoutAt(instant Seconds) topology.Layout {
	layout := s.GetLayout()
	for _, event := range s.Events {
		if event.Kind == EventAddGroup && event.At <= instant {
			layout = layout.WithGroupCount(layout.GroupCount + 1)
		}
	}
	return layout
}

// ListGroupsAt returns the groups that should own shards once the events up to instant have ended.
func (s *Scenario) ListGroupsAt(instant Seconds) (groups []int) {
	for group := range s.getLayoutAt(instant).GroupCount {
		if !slices.ContainsFunc(s.Events, func(event Event) bool { return event.Group != nil && *event.Group == group && event.At <= instant }) {
			groups = append(groups, group)
		}
	}
	return groups
}

func (v *validator) validateTopologyChange(prefix string, event *Event) {
	v.requireCondition(event.Duration == nil, "%sduration_ms does not apply to kind %q", prefix, event.Kind)
	for i := range v.Events {
		if other := &v.Events[i]; other != event && other.IsTopologyChange() {
			v.requireCondition(other.At != event.At, "%sat_s is also that of event[%d], but only one group can be added or removed at a time", prefix, i)
			v.requireCondition(other.Group == nil || event.Group == nil || *other.Group != *event.Group, "%sgroup is also that of event[%d]", prefix, i)
		}
	}
}
