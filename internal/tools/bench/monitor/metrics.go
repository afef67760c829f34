package monitor

import (
	"context"
	"io"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// The metrics that a report interprets.
const (
	CPUMetric              = "process_cpu_seconds_total"
	AllocationMetric       = "go_memstats_mallocs_total"
	AllocatedBytesMetric   = "go_memstats_alloc_bytes_total"
	SentFramesMetric       = "forestamp_peer_sent_frames_total"
	SentBytesMetric        = "forestamp_peer_sent_bytes_total"
	CrossRegionBytesMetric = "forestamp_cross_region_sent_bytes_total"
	DiskBytesMetric        = "forestamp_disk_written_bytes_total"
	// LogSyncMetric is a histogram, so its name is followed by _sum or _count.
	LogSyncMetric = "forestamp_log_sync_duration_seconds"

	residentMemoryMetric = "process_resident_memory_bytes"
	// protocolEventsMetric repeats the counters of the status.
	protocolEventsMetric = "forestamp_protocol_events_total"
)

// sampleMetrics scrapes a server and returns the increase of each counter since
// the previous scrape, or none after the first.
func (m *Monitor) sampleMetrics(ctx context.Context, t *target) (increases map[string]float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	err = m.fetchPath(ctx, t, "/metrics", func(body io.Reader) error {
		values, err := parseMetrics(body)
		if err == nil {
			increases = t.replaceMetrics(values)
		}
		return err
	})
	return increases, err
}

func (t *target) replaceMetrics(values map[string]float64) map[string]float64 {
	previous, increases := t.metrics, map[string]float64{}
	if t.metrics = values; previous == nil {
		return increases
	}
	// The start time of a process cannot show a restart, since a clock step changes it.
	if values[CPUMetric] < previous[CPUMetric] || values[AllocationMetric] < previous[AllocationMetric] {
		t.restartCount++
		previous = nil
	}
	for name, value := range values {
		if name != residentMemoryMetric {
			increases[name] = value - previous[name]
		}
	}
	return increases
}

// parseMetrics returns the resident memory, all counters, and the sum and count
// of all histograms and summaries. A name is followed by its labels' values.
func parseMetrics(body io.Reader) (map[string]float64, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(body)
	delete(families, protocolEventsMetric)
	values := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.Metric {
			var labels strings.Builder
			for _, label := range metric.Label {
				labels.WriteString("/" + label.GetValue())
			}
			switch {
			case metric.Counter != nil:
				values[name+labels.String()] = metric.Counter.GetValue()
			case metric.Histogram != nil || metric.Summary != nil:
				values[name+"_sum"+labels.String()] = metric.Histogram.GetSampleSum() + metric.Summary.GetSampleSum()
				values[name+"_count"+labels.String()] = float64(metric.Histogram.GetSampleCount() + metric.Summary.GetSampleCount())
			case name == residentMemoryMetric:
				values[name] = metric.Gauge.GetValue()
			}
		}
	}
	return values, err
}
