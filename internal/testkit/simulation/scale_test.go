package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScaleRunAnswersEveryTrade(t *testing.T) {
	idle, loaded, err := RunScale(3, 100, 500*time.Millisecond)
	require.NoError(t, err)
	require.Positive(t, loaded.TradeCount)
	require.Equal(t, loaded.TradeCount, loaded.ResultCount)
	require.Greater(t, loaded.BytesPerSecond, idle.BytesPerSecond)
}
