package shortsuite

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPatternMustMatchATest(t *testing.T) {
	require.NoError(t, checkPatterns(".", []string{"^TestPatternMustMatchATest$", "MustMatch"}))
	require.ErrorContains(t, checkPatterns(".", []string{"MustMatch", "TestRenamed"}), `"TestRenamed"`)
}
