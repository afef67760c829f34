package archive

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/forestamp/forestamp/internal/state"
)

// metrics is safe for concurrent use.
type metrics struct {
	startedAt time.Time
	// clockOffset is cluster time minus the wall clock, in nanoseconds.
	clockOffset            atomic.Int64
	archivedSlot, baseSlot atomic.Int64
	writtenBytes           atomic.Int64
	needsBase              atomic.Bool
}

// getAge returns the cluster time since slot, or for slot 0 the time since the start.
func (m *metrics) getAge(slot state.Slot) time.Duration {
	if slot == 0 {
		return time.Since(m.startedAt)
	}
	return time.Since(getSlotTime(slot)) + time.Duration(m.clockOffset.Load())
}

// GetArchivedTime returns the cluster time up to which the changes are stored.
func (a *Archiver) GetArchivedTime() time.Time {
	return getSlotTime(state.Slot(a.metrics.archivedSlot.Load()))
}

// RegisterMetrics adds those of the Archiver to registry.
func (a *Archiver) RegisterMetrics(registry prometheus.Registerer) {
	m := &a.metrics
	addGauge := func(name, help string, getValue func() float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue))
	}
	addGauge("forestamp_archive_lag_seconds", "Cluster time since the last slot whose changes are stored.",
		func() float64 { return m.getAge(state.Slot(m.archivedSlot.Load())).Seconds() })
	addGauge("forestamp_archive_base_age_seconds", "Cluster time since the newest verified base backup that the archiver has found, or else since its start.",
		func() float64 { return m.getAge(state.Slot(m.baseSlot.Load())).Seconds() })
	addGauge("forestamp_archive_base_interval_seconds", "The value of --base-interval.", a.BaseInterval.Seconds)
	addGauge("forestamp_archive_needs_base", "1 while the newest changes lack a verified base backup, so that they may not be restorable.",
		func() float64 { return map[bool]float64{true: 1}[m.needsBase.Load()] })
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "forestamp_archive_written_bytes_total", Help: "Size of the files of changes that were stored."},
		func() float64 { return float64(m.writtenBytes.Load()) }))
}
