// Package knownbug marks the tests of open bugs as expected to fail.
package knownbug

import "testing"

// ExpectFailure reports the result of a test for the open bug name, which journal/bugs/NAME.md
// describes. violation is the wrong behavior that the test observed. The test fails if violation
// is nil, so that the fix of a bug also removes its mark. Set-up errors must fail t directly.
func ExpectFailure(t testing.TB, name string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("the open bug %s did not show: if it is fixed, remove its ExpectFailure call and its entry in README.md or docs/known-issues.md", name)
		return
	}
	t.Logf("expected failure of the open bug %s: %v", name, violation)
}
