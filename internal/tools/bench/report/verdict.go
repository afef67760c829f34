package report

import (
	"fmt"
	"strings"

	"github.com/forestamp/forestamp/internal/tools/bench/audit"
)

// A run is disturbed above any of these.
const (
	maxOtherCoreShare       = 0.05
	maxBusyCoreShare        = 0.9
	maxLatenessMilliseconds = 10.0 // Of the generator, at p99.99.
)

// describeInvariant returns the name of invariant, followed by why it failed or was not fully checked.
func describeInvariant(invariant audit.Invariant) string {
	switch {
	case invariant.ViolationCount > 0:
		return fmt.Sprintf("%s: %d violations", invariant.Name, invariant.ViolationCount)
	case invariant.NotVerified != "":
		return invariant.Name + ": not verified: " + strings.ReplaceAll(invariant.NotVerified, "\n", "; ")
	case invariant.Limitation != "":
		return invariant.Name + ": " + invariant.Limitation
	}
	return invariant.Name
}

// formatVerdictScope returns a suffix for the verdict that names what it does not cover.
func (r *Report) formatVerdictScope() (scope string) {
	if r.Duration < r.PlannedDuration {
		scope = fmt.Sprintf(" (aborted: %.1f of %.5g s were measured)", r.getMeasuredSeconds(), r.PlannedDuration*float64(r.RepeatCount))
	}
	if !r.LatencyChecked {
		scope += " (no latency limit was checked)"
	}
	return scope
}

// listFailures returns one sentence for each reason why the report is not OK.
func (r *Report) listFailures() (failures []string) {
	for _, invariant := range r.Invariants {
		if invariant.ViolationCount > 0 {
			failures = append(failures, fmt.Sprintf("The invariant “%s” is violated; violation count %d.", invariant.Name, invariant.ViolationCount))
		} else if !invariant.OK {
			failures = append(failures, fmt.Sprintf("The invariant “%s” is not verified: %s.", invariant.Name, invariant.NotVerified))
		}
	}
	for _, check := range r.Checks {
		for _, limit := range check.Limits {
			if limit.OK {
				continue
			}
			value := fmt.Sprintf("%.5g", float64(limit.Value))
			if limit.Detail != "" {
				value += " (" + limit.Detail + ")"
			}
			failures = append(failures, fmt.Sprintf("%s is %s, expected %s, for %s.", limit.Name, value, limit.Expected, check.Selection))
		}
	}
	return failures
}

// listDisturbances returns one sentence for each sign that the figures do not describe the servers alone.
func (r *Report) listDisturbances() (disturbances []string) {
	if host := r.Host; host != nil {
		if host.OtherCores > maxOtherCoreShare*float64(host.CoreCount) {
			disturbances = append(disturbances, fmt.Sprintf("Other work used %.1f of the host's %d cores.", host.OtherCores, host.CoreCount))
		}
		if host.BusyCores > maxBusyCoreShare*float64(host.CoreCount) {
			disturbances = append(disturbances, fmt.Sprintf("The host was saturated: %.1f of its %d cores were busy.", host.BusyCores, host.CoreCount))
		}
	}
	if lateness := r.GeneratorLateness.P9999; lateness > maxLatenessMilliseconds {
		disturbances = append(disturbances, fmt.Sprintf("The load generator sent requests %.0f ms late at p99.99, which counts as latency.", lateness))
	}
	for _, region := range r.LostRegions {
		disturbances = append(disturbances, fmt.Sprintf("A load machine of region %d delivered no samples.", region))
	}
	return disturbances
}

func (r *Report) getDisturbanceTable() *table {
	t := &table{Title: "Disturbances"}
	for _, disturbance := range r.listDisturbances() {
		t.addRow(disturbance)
	}
	return t
}
