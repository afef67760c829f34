package ordering

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Exclude("TestExhaustive/replicas=5")
	m.Run()
}
