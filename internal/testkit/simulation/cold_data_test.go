package simulation

import (
	"fmt"
	"testing"
	"time"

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

func TestContendedDisksCauseNoRefusal(t *testing.T) {
	runWorldScript(t, 2, func(s *script) {
		for _, h := range s.hosts {
			h.disk.extraLatency = 200 * millisecond
			defer func() { h.disk.extraLatency = 0 }()
		}
		var violation error
		if summary := s.startLoad(s.hosts, 500, 4*time.Second, s.drawTrade).summarizeCalls(); summary.ErrorCount > 0 {
			violation = fmt.Errorf("%d calls have no result", summary.ErrorCount)
		}
		knownbug.ExpectFailure(t, "cold_data_refusals", violation)
	})
}
