package memorytest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

// Each of these tests saturates several cores.
func TestMain(m *testing.M) {
	shortsuite.Exclude("^Test")
	m.Run()
}
