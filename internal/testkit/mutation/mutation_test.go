package mutation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMutationOutcomes(t *testing.T) {
	const file = "internal/testkit/mutation/testdata/sample/sample_test.go"
	for name, test := range map[string]struct {
		edits         []Edit
		expectedError string
	}{
		"detected":       {[]Edit{{file, "a + b", "a - b"}, {file, "a - b", "a * b"}}, ""},
		"not detected":   {[]Edit{{file, "a + b", "b + a"}}, "did not detect"},
		"other failure":  {[]Edit{{file, "a + b", "a - b"}}, "does not match"},
		"build failure":  {[]Edit{{file, "a + b", "a + c"}}, "does not compile"},
		"missing text":   {[]Edit{{file, "a / b", "a"}}, "0 times"},
		"ambiguous text": {[]Edit{{file, "computeSum", "f"}}, "2 times"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := Mutation{Edits: test.edits, Package: "./internal/testkit/mutation/testdata/sample", Run: "TestSum", ExpectedFailure: "sum is 6"}
			_, err := m.runTest(t.Context(), t.TempDir(), getTimeout(t))
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestMutatedProcessHasLimits(t *testing.T) {
	const file = "internal/testkit/mutation/testdata/sample/sample_test.go"
	for _, test := range []struct {
		expression, expectedFailure string
		timeout                     time.Duration
	}{
		{"func() int { block := make([]byte, a<<33); return int(block[b]) }()", "out of memory|cannot allocate memory", getTimeout(t)},
		{"func() int { for { a += b } }()", "test timed out", 2 * time.Second},
	} {
		m := Mutation{
			Edits: []Edit{{file, "a + b", test.expression}}, Package: "./internal/testkit/mutation/testdata/sample", Run: "TestSum",
			ExpectedFailure: test.expectedFailure,
		}
		output, err := m.runTest(t.Context(), t.TempDir(), test.timeout)
		require.NoError(t, err, output)
	}
}
