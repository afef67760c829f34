package compatibility

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Include("^TestFormatVersion.Opens$", "TestPeerOfAnEarlierProtocolVersion")
	m.Run()
}
