package emulated

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Include("TestDestroyedNodeIsAttestedWhenItReturns", "TestHostCPUTime")
	m.Run()
}
