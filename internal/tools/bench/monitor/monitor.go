// Package monitor observes the servers of a benchmark through their admin
// service and their HTTP address, whether they run on this host or on others.
package monitor

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	statusInterval = 500 * time.Millisecond
	// scrapeInterval is long because a scrape costs a server milliseconds of CPU.
	// It bounds the counts that are lost with a killed process.
	scrapeInterval = 10 * time.Second
	statusTimeout  = 2 * time.Second
	// scrapeTimeout waits for an overloaded server, whose last counts would otherwise be missing.
	scrapeTimeout = 10 * time.Second
	// leadTime keeps handshakes and the start of profilers out of the measured load.
	leadTime = time.Second
)

// Monitor observes one cluster during one run.
type Monitor struct {
	scenario   *scenario.Scenario
	cluster    *config.Cluster
	tlsConfig  *tls.Config
	httpClient *http.Client
	targets    []*target // By topology.NodeID.
}

// target is one server and what it reported last.
type target struct {
	config.Node
	admin        *admin.Client
	counters     map[string]uint64  // Nil until the first status.
	metrics      map[string]float64 // Nil until the first scrape.
	restartCount int
}

// New returns a Monitor, which the caller must Close. A nil tlsConfig disables TLS.
func New(description *scenario.Scenario, cluster *config.Cluster, tlsConfig *tls.Config) (*Monitor, error) {
	transport := &http.Transport{TLSClientConfig: tlsConfig.Clone(), DisableCompression: true}
	m := &Monitor{scenario: description, cluster: cluster, tlsConfig: tlsConfig, httpClient: &http.Client{Transport: transport}}
	for _, node := range cluster.Nodes {
		client, err := admin.Dial(node.ClientAddress, tlsConfig)
		if err != nil {
			m.Close()
			return nil, err
		}
		m.targets = append(m.targets, &target{Node: node, admin: client})
	}
	return m, nil
}

// Close closes all connections.
func (m *Monitor) Close() {
	m.httpClient.CloseIdleConnections()
	for _, t := range m.targets {
		t.admin.Close()
	}
}

// GetEndpointGroups returns the replica group of each client address.
func GetEndpointGroups(cluster *config.Cluster) map[string]int {
	groups := map[string]int{}
	for _, node := range cluster.Nodes {
		groups[node.ClientAddress] = node.Group
	}
	return groups
}

// Observe samples the servers during the load whose time 0 is start, or until ctx ends.
func (m *Monitor) Observe(ctx context.Context, start time.Time) []Observation {
	observations := make([]Observation, len(m.targets))
	var pollers sync.WaitGroup
	for id, t := range m.targets {
		o := &observations[id]
		*o = NewObservation(t.Name, m.cluster.GetLayout().GetRegion(topology.NodeID(id)), t.Group, m.scenario.GetSecondCount())
		pollers.Go(func() {
			m.pollPeriodically(ctx, start, statusInterval, func(instant time.Duration) { t.sampleStatus(ctx, o, instant) })
		})
		pollers.Go(func() {
			m.pollPeriodically(ctx, start, scrapeInterval, func(instant time.Duration) {
				if increases, err := m.sampleMetrics(ctx, t); err == nil && instant > 0 {
					o.addMetrics(increases, int64(t.metrics[residentMemoryMetric]))
				}
			})
		})
	}
	pollers.Wait()
	return observations
}

// pollPeriodically calls poll at -leadTime, at the multiples of interval from 0
// that have not passed, and at the end of the load.
func (m *Monitor) pollPeriodically(ctx context.Context, start time.Time, interval time.Duration, poll func(instant time.Duration)) {
	end := m.scenario.Duration.ToDuration()
	for instant := -leadTime; load.SleepUntil(ctx, start.Add(instant)) == nil; {
		if poll(instant); instant == end {
			return
		} else if instant < 0 {
			instant = 0
		} else {
			instant = min(max(time.Since(start), instant).Truncate(interval)+interval, end)
		}
	}
}

func (t *target) sampleStatus(ctx context.Context, o *Observation, instant time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := t.admin.GetNodeStatus(ctx, &adminv1.GetNodeStatusRequest{})
	if instant > 0 {
		second := &o.Seconds[(instant-1)/time.Second]
		if err != nil {
			second.UnansweredCount++
		} else {
			second.addStatus(status, t.counters)
		}
	}
	if err == nil {
		t.counters = status.Counters
	}
}

// fetchPath passes the body of a server's response to read.
func (m *Monitor) fetchPath(ctx context.Context, t *target, path string, read func(io.Reader) error) error {
	scheme := "http://"
	if m.tlsConfig != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+t.HTTPAddress+path, nil)
	if err != nil {
		return err
	}
	response, err := m.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status is %s, expected 200", request.URL, response.Status)
	}
	return read(response.Body)
}
