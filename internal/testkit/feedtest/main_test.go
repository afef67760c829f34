package feedtest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Include("TestWatchSelectsWholeTransactions")
	m.Run()
}
