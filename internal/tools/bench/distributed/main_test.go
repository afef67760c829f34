package distributed

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Exclude("TestGeneratorsProduceOneReport/(one_is_lost|history_is_limited)")
	m.Run()
}
