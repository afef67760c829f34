package localcluster_test

import (
	"flag"
	"runtime"
	"strconv"
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

// These tests mostly wait for scrub rounds. Two at a time, the default on 2 cores, take nearly the timeout of go test.
const minParallelCount = 3

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), minParallelCount))); err != nil {
		panic(err)
	}
	shortsuite.Include(
		"TestFiveRegionsCommitTransfersAcrossGroups", "TestClusterRecoversFromPowerLossOfAllNodes", "TestUnexpectedExitIsReportedWithItsLog",
		"TestBadTargetChangesNothing", "TestThrottleAlternates",
	)
	m.Run()
}
