package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/mocknetwork"
)

func TestFirstCallReachesTheSecondAddressOfAName(t *testing.T) {
	for name, addHost := range map[string]func(*testing.T, string) string{
		"unreachable": mocknetwork.AddHostWithUnreachableFirstIP, "paused": mocknetwork.AddHostWithPausedFirstIP,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := dialOneNode(t, addHost(t, startEmptyServer(t))).ChooseExportSlot(t.Context())
			require.ErrorContains(t, err, "runs another release")
		})
	}
}
