package mutation

import (
	"testing"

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
			_, err := m.runTest(t.Context(), t.TempDir())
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
	for expectedFailure, expression := range map[string]string{
		"out of memory|cannot allocate memory": "func() int { block := make([]byte, a<<33); return int(block[b]) }()",
		"test timed out":                       "func() int { for { a += b } }()",
	} {
		m := Mutation{
			Edits: []Edit{{file, "a + b", expression}}, Package: "./internal/testkit/mutation/testdata/sample", Run: "TestSum",
			Arguments: []string{"-timeout", "2s"}, ExpectedFailure: expectedFailure,
		}
		RequireDetection(t, m)
	}
}
