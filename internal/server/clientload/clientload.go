// Package clientload counts a node's calls by the name in the client's certificate.
package clientload

import (
	"crypto/tls"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// maxNameCount bounds the series of the metrics. Further names share otherName.
	maxNameCount  = 64
	maxNameBytes  = 64
	otherName     = "(other)"
	anonymousName = "(anonymous)"
	// sampleCount samples, one per second, span the window of the rates.
	sampleCount = 11
)

// Counters holds the calls of one name, by how they ended.
type Counters struct{ Writes, Reads, Refusals atomic.Uint64 }

// Totals is a copy of Counters.
type Totals struct{ Writes, Reads, Refusals uint64 }

type sample struct {
	time   time.Duration
	totals map[string]Totals
}

// Table holds the Counters of all names. The zero value is ready, and safe for concurrent use.
type Table struct {
	counters sync.Map // From a name to its *Counters.

	mutex     sync.Mutex
	nameCount int
	samples   []sample // Oldest first.
}

// GetCounters returns those of the client of a connection. state is nil without TLS.
func (t *Table) GetCounters(state *tls.ConnectionState) *Counters {
	name := anonymousName
	if state != nil && len(state.PeerCertificates) > 0 {
		name = state.PeerCertificates[0].Subject.CommonName
	}
	if counters, ok := t.counters.Load(name); ok {
		return counters.(*Counters)
	}
	// Another issuer's name may be long or have control characters.
	quoted := strconv.Quote(name[:min(len(name), maxNameBytes)])
	name = quoted[1 : len(quoted)-1]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, ok := t.counters.Load(name); !ok && t.nameCount >= maxNameCount {
		name = otherName
	}
	counters, isKnown := t.counters.LoadOrStore(name, new(Counters))
	if !isKnown {
		t.nameCount++
	}
	return counters.(*Counters)
}

// GetTotals returns the counts since the start, by name.
func (t *Table) GetTotals() map[string]Totals {
	totals := map[string]Totals{}
	for name, value := range t.counters.Range {
		counters := value.(*Counters)
		totals[name.(string)] = Totals{counters.Writes.Load(), counters.Reads.Load(), counters.Refusals.Load()}
	}
	return totals
}

// AddSample must be called about once per second, with a monotonic time.
func (t *Table) AddSample(now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.samples = append(t.samples[max(len(t.samples)+1-sampleCount, 0):], sample{now, t.GetTotals()})
}

// ListLoads returns the rates between the oldest and the latest sample, for the names that had calls.
func (t *Table) ListLoads() (loads []*adminv1.ClientLoad) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.samples) < 2 {
		return nil
	}
	first, last := t.samples[0], t.samples[len(t.samples)-1]
	getRate := func(count uint64) float64 { return float64(count) / (last.time - first.time).Seconds() }
	for _, name := range slices.Sorted(maps.Keys(last.totals)) {
		if before, after := first.totals[name], last.totals[name]; before != after {
			loads = append(loads, &adminv1.ClientLoad{Name: name,
				WritesPerS: getRate(after.Writes - before.Writes), ReadsPerS: getRate(after.Reads - before.Reads), RefusalsPerS: getRate(after.Refusals - before.Refusals)})
		}
	}
	return loads
}
