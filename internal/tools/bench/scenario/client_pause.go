package scenario

import "time"

// ClientPauses holds the client_pause occurrences of one region, in order of Start.
type ClientPauses []Occurrence

// ListClientPauses returns the pauses of each region.
func (s *Scenario) ListClientPauses() []ClientPauses {
	pauses, layout := make([]ClientPauses, s.GetRegionCount()), s.GetLayout()
	for _, occurrence := range s.GetOccurrences() {
		for _, node := range occurrence.Nodes {
			if region := layout.GetRegion(node); occurrence.Event.Kind == EventClientPause && layout.GetGroup(node) == 0 {
				pauses[region] = append(pauses[region], occurrence)
			}
		}
	}
	return pauses
}

// GetResumeTime returns the first instant from instant on that is in no pause.
func (p ClientPauses) GetResumeTime(instant time.Duration) time.Duration {
	for i := 0; i < len(p) && p[i].Start <= instant; i++ {
		instant = max(instant, p[i].End)
	}
	return instant
}
