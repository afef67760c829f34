package faulttest

import (
	"testing"

	"github.com/forestamp/forestamp/internal/testkit/shortsuite"
)

func TestMain(m *testing.M) {
	shortsuite.Include("TestPowerLossWithFullDisksLosesNoCommit", "TestRequestIDAppliesOnce")
	m.Run()
}
