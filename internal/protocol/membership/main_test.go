package membership

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Exclude(
		"TestExhaustiveMembership/^(11000|20000|110)$", "TestExhaustiveReplacement/regions/(voter|two_replacements|attested)",
	)
	m.Run()
}
