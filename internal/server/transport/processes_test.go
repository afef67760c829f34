package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingAlternationShowsTwoProcesses(t *testing.T) {
	var tracker processTracker
	now := time.Hour
	countReports := func(processIDs ...uint64) (reportCount int) {
		for _, processID := range processIDs {
			if now += processSampleInterval; tracker.observeFrame(processID, "address", now) != "" {
				reportCount++
			}
		}
		return reportCount
	}
	require.Zero(t, countReports(1, 1, 2, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2), "a restart, with a late frame")
	require.Zero(t, countReports(3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17), "a crash loop")
	require.Equal(t, 1, countReports(1, 2, 1, 2, 1, 2, 1, 2, 1, 2, 1, 2, 1, 2, 1, 2))
}
