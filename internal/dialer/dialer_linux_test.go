package dialer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/mocknetwork"
)

func TestSecondAddressIsDialedWhileTheFirstIsSilent(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, dialAndClose(ctx, new(Dialer), mocknetwork.AddHostWithUnreachableFirstIP(t, openListener(t)), time.Hour))
}
