package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// The replicas get minCatchUpTimeout, plus the time to transfer the data at
// minCatchUpRate bytes per second, to become healthy, and as much again to
// compute their checksums.
const (
	minCatchUpTimeout = time.Minute
	minCatchUpRate    = 10 << 20
	// tradeBytes estimates the receipts and the stored result of a trade.
	tradeBytes = 256
	// scrapeAttemptCount is how often CheckProcesses asks a server.
	scrapeAttemptCount = 3
)

func (m *Monitor) getCatchUpTimeout() time.Duration {
	data := &m.scenario.Data
	byteCount := float64(data.ItemCount) * slices.MaxFunc(data.ItemValueBytes, func(a, b []float64) int { return int(a[0] - b[0]) })[0]
	for _, phase := range m.scenario.GetPhases() {
		byteCount += phase.TradeRate * (phase.End - phase.Start).Seconds() * tradeBytes / float64(m.cluster.GetLayout().GroupCount)
	}
	return minCatchUpTimeout + scenario.Seconds(min(byteCount/minCatchUpRate, 86400)).ToDuration()
}

// CompareReplicas checks audit.EqualReplicas for the replicas that no event
// destroys permanently, once they have caught up.
func (m *Monitor) CompareReplicas(ctx context.Context, findings *audit.Findings) {
	var members []*adminv1.Member
	for id, member := range admin.ListMembers(m.cluster) {
		if !m.scenario.IsDestroyed(topology.NodeID(id)) {
			members = append(members, member)
		}
	}
	nodes, err := admin.DialCluster("", members, m.tlsConfig)
	if err != nil {
		findings.SetNotVerified(audit.EqualReplicas, "%v", err)
		return
	}
	defer nodes.Close()
	catchingUp, cancel := context.WithTimeout(ctx, m.getCatchUpTimeout())
	defer cancel()
	if err := nodes.WaitUntilHealthy(catchingUp); err != nil {
		findings.SetNotVerified(audit.EqualReplicas, "a replica did not catch up: %v", err)
		return
	}
	computing, cancel := context.WithTimeout(ctx, m.getCatchUpTimeout())
	defer cancel()
	if checksums, err := nodes.ComputeChecksums(computing); err != nil {
		findings.SetNotVerified(audit.EqualReplicas, "compute checksums: %v", err)
	} else if err := checksums.Compare(); err != nil {
		findings.AddViolation(audit.EqualReplicas, "%v", err)
	}
}

// CheckProcesses checks audit.NoProcessExit from the metrics, for servers whose
// exit this process cannot see. It must follow Observe.
func (m *Monitor) CheckProcesses(ctx context.Context, findings *audit.Findings) {
	var checks sync.WaitGroup
	for id, t := range m.targets {
		if m.scenario.IsTerminated(topology.NodeID(id)) {
			continue
		}
		if t.metrics == nil {
			findings.SetLimitation(audit.NoProcessExit, "not checked for servers whose metrics were never readable, such as %s at %s", t.Name, t.HTTPAddress)
			continue
		}
		checks.Go(func() {
			var err error
			for range scrapeAttemptCount {
				if _, err = m.sampleMetrics(ctx, t); err == nil {
					break
				}
			}
			if t.restartCount > 0 {
				findings.AddViolation(audit.NoProcessExit, "server %s restarted, but no event terminates it", t.Name)
			} else if err != nil {
				findings.SetNotVerified(audit.NoProcessExit, "server %s no longer answers: %v", t.Name, err)
			}
		})
	}
	checks.Wait()
}
