package space

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The headroom of this disk is 1 GiB.
const diskBytes = 100 << 30

func TestWritersStopInOrderAsTheDiskFills(t *testing.T) {
	for totalBytes := int64(16 << 20); totalBytes <= 64<<40; totalBytes *= 2 {
		sample := Sample{TotalBytes: totalBytes}
		order := []Writer{Checkpoint, NewData, Snapshot, Flush, Relocation, Compaction, Shrinker}
		for index, writer := range order[1:] {
			require.LessOrEqual(t, sample.GetFloorBytes(writer), sample.GetFloorBytes(order[index]), "writer %d on a disk of %d bytes", writer, totalBytes)
		}
		sample.AvailableBytes = sample.GetFloorBytes(NewData)
		require.Positive(t, sample.GetShortage(), "records are deleted before puts are refused")
		require.GreaterOrEqual(t, sample.GetRoom(Flush), 2*sample.GetFlushBytes(), "the deletions of a full disk can be flushed")
	}
}

func TestReservationTakesRoomOnlyFromLaterWriters(t *testing.T) {
	var budget Budget
	before := budget.NewSample(diskBytes, 4<<30)
	require.False(t, budget.TryReserve(before, Flush, before.GetRoom(Flush)+1))
	require.True(t, budget.TryReserve(before, Flush, before.GetRoom(Flush)))
	require.False(t, budget.TryReserve(before, Compaction, 1<<30), "the sample is older than the reservation")
	after := budget.NewSample(diskBytes, 4<<30)
	for writer := range writerCount {
		expected := before.GetRoom(writer)
		if writer > Flush {
			expected -= before.GetRoom(Flush)
		}
		require.Equal(t, expected, after.GetRoom(writer), "writer %d", writer)
	}
	budget.Release(Flush)
	require.Equal(t, before, budget.NewSample(diskBytes, 4<<30))
}

func TestCollectionStopsFlushesOnlyOnADiskThatIsLowOnSpace(t *testing.T) {
	var budget Budget
	sample := budget.NewSample(diskBytes, 1<<30)
	require.True(t, budget.TryReserve(sample, Collection, sample.GetRoom(Collection)))
	require.True(t, budget.TryReserve(sample, Flush, sample.GetFlushBytes()))
	sample = budget.NewSample(diskBytes, 700<<20)
	require.False(t, budget.TryReserve(sample, Flush, 1))
	require.True(t, budget.TryReserve(sample, Relocation, 1), "the collection must finish")
	budget.Release(Collection)
	require.True(t, budget.TryReserve(sample, Flush, 1))
}

func TestStateFollowsSamplesAndWaiters(t *testing.T) {
	var budget Budget
	sample := budget.NewSample(diskBytes, 2<<30)
	require.False(t, budget.UpdateState(sample, 1<<30))
	require.Equal(t, Normal, budget.GetState())
	require.True(t, budget.UpdateState(sample, 1<<30+1))
	require.False(t, budget.UpdateState(sample, 1<<30+1))
	require.Equal(t, Low, budget.GetState())

	require.Equal(t, 1, budget.AddWaiters(1, false))
	require.Equal(t, Exhausted, budget.GetState())
	require.Equal(t, sample, budget.NewSample(diskBytes, 2<<30))
	require.Equal(t, 2, budget.AddWaiters(1, true))
	require.Zero(t, budget.NewSample(diskBytes, 2<<30).AvailableBytes)
	budget.AddWaiters(-1, true)
	budget.AddWaiters(-1, false)
	require.Equal(t, Low, budget.GetState())
	budget.UpdateState(budget.NewSample(diskBytes, 2<<30), 0)
	require.Equal(t, Normal, budget.GetState())
}

func TestDiskOfUnknownSizeHasRoom(t *testing.T) {
	var budget Budget
	for writer := range writerCount {
		require.True(t, budget.TryReserve(budget.NewSample(0, 0), writer, 1<<50))
	}
	require.False(t, budget.UpdateState(Sample{}, 1<<50))
}

// Deletions that free nothing run at the permitted rate, which a coordinator learns a second late.
func TestResultsOfDeletionsNeverFillTheDiskAndNeverStop(t *testing.T) {
	const lifetimeSeconds = 320
	for totalBytes := int64(64 << 20); totalBytes <= 64<<40; totalBytes *= 4 {
		sample := Sample{TotalBytes: totalBytes}
		for _, initialBytes := range []int64{2*sample.GetLowSpaceBytes() - 1, sample.GetLowSpaceBytes(), sample.GetHeadroomBytes() / 8} {
			sample.AvailableBytes = initialBytes
			rates := []int64{0}
			for second := range 3 * lifetimeSeconds {
				rates = append(rates, sample.GetDeletionRate(lifetimeSeconds*time.Second))
				if sample.AvailableBytes -= rates[second]; second >= lifetimeSeconds {
					sample.AvailableBytes += rates[second-lifetimeSeconds]
				}
				require.GreaterOrEqual(t, sample.AvailableBytes, min(sample.GetFloorBytes(Flush)*9/10, initialBytes/2))
				require.Greater(t, rates[second+1], initialBytes/100/lifetimeSeconds)
			}
		}
		sample.AvailableBytes = 2 * sample.GetLowSpaceBytes()
		require.Zero(t, sample.GetDeletionRate(lifetimeSeconds*time.Second))
	}
}
