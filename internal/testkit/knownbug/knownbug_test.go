package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (recorder *failureRecorder) Errorf(string, ...any) { recorder.hasFailed = true }

func TestExpectFailureFailsOnlyWithoutViolation(t *testing.T) {
	for _, violation := range []error{nil, errors.New("wrong value")} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "example", violation)
		if expected := violation == nil; recorder.hasFailed != expected {
			t.Errorf("violation %v: hasFailed = %t, expected %t", violation, recorder.hasFailed, expected)
		}
	}
}
