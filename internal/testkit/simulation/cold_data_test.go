package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

func TestUncachedReadsFromBusyDisksKeepTheContract(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		original := s.profile
		defer func() { s.profile = original }()
		s.profile.CachedReadRate, s.profile.ReadLatency = 0, 200*millisecond
		var violation error
		if summary := s.startLoad(s.hosts, 500, 2*time.Second, s.drawTrade).summarizeCalls(); summary.MaxRatio > contractRatio {
			violation = fmt.Errorf("a call took %.1f round trips", summary.MaxRatio)
		}
		knownbug.ExpectFailure(t, "cold_data_refusals", violation)
	})
}

// countErrorsOnContendedDisks offers rate trades per second to disks that take 200 ms per operation.
func (s *script) countErrorsOnContendedDisks(rate float64) int {
	for _, h := range s.hosts {
		h.disk.extraLatency = 200 * millisecond
		defer func() { h.disk.extraLatency = 0 }()
	}
	return s.startLoad(s.hosts, rate, 4*time.Second, s.drawTrade).summarizeCalls().ErrorCount
}

func TestContendedDisksCauseNoRefusalAtALowRate(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		require.Zero(t, s.countErrorsOnContendedDisks(500), "limit exceeded: refused or failed calls")
	})
}

func TestContendedDisksCauseNoRefusal(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		require.Zero(t, s.countErrorsOnContendedDisks(1500), "limit exceeded: refused or failed calls")
	})
}

// The nodes of a scenario share one disk, whose syncs have episodes of this latency under the load of skewed_data.toml.
func TestSlowSyncsOfAllDisksKeepTheContract(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		original := s.profile
		defer func() { s.profile = original }()
		measureMaxRatio := func() float64 {
			return s.startLoad(s.hosts, 200, time.Second, s.drawTrade).summarizeCalls().MaxRatio
		}
		require.Less(t, measureMaxRatio(), contractRatio, "with fast syncs")
		s.profile.FsyncLatency = 100 * millisecond
		var violation error
		if ratio := measureMaxRatio(); ratio > contractRatio {
			violation = fmt.Errorf("a call took %.1f round trips", ratio)
		}
		knownbug.ExpectFailure(t, "shared_disk_syncs", violation)
	})
}
