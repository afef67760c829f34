package restarttest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Include("TestOneRegionRestartsOneNodeAtATime", "TestInitIfNeededMakesOneCluster")
	m.Run()
}
