package outagetest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Include("TestNodeThatCannotSendIsNotReady")
	m.Run()
}
