package upgrade

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Exclude("TestModelDetectsEachOmittedRule")
	m.Run()
}
