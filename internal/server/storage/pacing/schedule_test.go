package pacing

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	mebibyte  = 1 << 20
	stepBytes = 256 << 10
)

// diskModel is one queue that serves bytesPerSecond. Background work does not wait for it, like writes to the page cache.
type diskModel struct {
	scheduler
	signal                   Signal
	diskBytesPerSecond       float64
	foregroundBytesPerSecond float64
	baseLatency              time.Duration
	stallProbability         float64 // Of a foreground operation, for a reason outside the queue.
	random                   *rand.Rand
	now, busyUntil           time.Duration
	flows                    []*flowState
}

func newDiskModel(diskBytesPerSecond float64, bounds ...Bounds) *diskModel {
	m := &diskModel{
		scheduler: scheduler{controller: newController()}, diskBytesPerSecond: diskBytesPerSecond,
		foregroundBytesPerSecond: 20 * mebibyte, baseLatency: time.Millisecond, random: rand.New(rand.NewPCG(1, 2)),
	}
	for _, flowBounds := range bounds {
		m.flows = append(m.flows, &flowState{bounds: flowBounds})
	}
	return m
}

func (m *diskModel) enqueueBytes(byteCount float64) {
	m.busyUntil = max(m.busyUntil, m.now) + time.Duration(byteCount/m.diskBytesPerSecond*float64(time.Second))
}

// runFor returns the mean rate of each flow in MiB/s, and the 99th percentile of the foreground latency.
func (m *diskModel) runFor(duration time.Duration) (rates []float64, tailLatency time.Duration) {
	const tick, foregroundInterval = 100 * time.Microsecond, 2 * time.Millisecond
	rates = make([]float64, len(m.flows))
	var latencies []time.Duration
	for end := m.now + duration; m.now < end; m.now += tick {
		for index, flow := range m.flows {
			if flow.readyAt <= m.now {
				m.enqueueBytes(stepBytes)
				m.reserveBytes(m.now, flow, stepBytes)
				rates[index] += float64(stepBytes) / mebibyte / duration.Seconds()
			}
		}
		if m.now%foregroundInterval == 0 {
			m.enqueueBytes(m.foregroundBytesPerSecond * foregroundInterval.Seconds())
			latency := m.busyUntil - m.now + m.baseLatency
			if m.random.Float64() < m.stallProbability {
				latency += 100 * time.Millisecond
			}
			latencies = append(latencies, latency)
			m.addLatency(m.now, m.signal, latency)
		}
	}
	slices.Sort(latencies)
	return rates, latencies[len(latencies)*99/100]
}

var elasticBounds = Bounds{Min: 4 * mebibyte, Max: Unlimited}

func TestBackgroundWorkUsesTheSpareCapacityOfAnyDisk(t *testing.T) {
	for signal := range signalCount {
		for _, diskRate := range []float64{50, 200, 1000} {
			for _, baseLatency := range []time.Duration{200 * time.Microsecond, 15 * time.Millisecond} {
				m := newDiskModel(diskRate*mebibyte, elasticBounds, elasticBounds)
				m.signal, m.baseLatency = signal, baseLatency
				m.runFor(10 * time.Second)
				rates, tailLatency := m.runFor(5 * baselineWindow)
				require.Greater(t, rates[0]+rates[1], (diskRate-20)*2/3, "disk of %v MiB/s and %v", diskRate, baseLatency)
				require.InEpsilon(t, rates[0], rates[1], 0.05)
				require.Less(t, tailLatency, 2*baseLatency+30*time.Millisecond, "disk of %v MiB/s", diskRate)
			}
		}
	}
}

func TestBackgroundWorkYieldsToNewForegroundLoadAndReturns(t *testing.T) {
	m := newDiskModel(200*mebibyte, elasticBounds)
	m.runFor(20 * time.Second)
	m.foregroundBytesPerSecond = 170 * mebibyte
	m.runFor(2 * time.Second)
	rates, tailLatency := m.runFor(20 * time.Second)
	require.Less(t, rates[0], 30.0)
	require.Less(t, tailLatency, 20*time.Millisecond)

	m.foregroundBytesPerSecond = 20 * mebibyte
	m.runFor(5 * time.Second)
	rates, _ = m.runFor(10 * time.Second)
	require.Greater(t, rates[0], 130.0)
}

func TestFlowsKeepTheirBounds(t *testing.T) {
	m := newDiskModel(200*mebibyte, GetBounds(32*mebibyte), Bounds{Min: 10 * mebibyte, Max: mebibyte})
	rates, _ := m.runFor(20 * time.Second)
	require.InEpsilonSlice(t, []float64{32, 10}, rates, 0.01, "the disk is idle")

	m.stallProbability = 0.2
	m.runFor(2 * time.Second)
	rates, _ = m.runFor(20 * time.Second)
	require.InEpsilonSlice(t, []float64{8, 10}, rates, 0.01, "the disk is congested")

	m.stallProbability = 0
	m.runFor(7 * time.Second)
	rates, _ = m.runFor(5 * time.Second)
	require.InEpsilonSlice(t, []float64{32, 10}, rates, 0.01, "the minimum rates have left no debt")
}

func TestRareStallsDoNotStarveBackgroundWork(t *testing.T) {
	m := newDiskModel(1000*mebibyte, GetBounds(64*mebibyte))
	m.stallProbability = 1.0 / 2500 // One in 5 s.
	rates, _ := m.runFor(2 * time.Minute)
	require.Greater(t, rates[0], 56.0)
}

func TestWorkAfterAnIdlePeriodStartsAtTheInitialRate(t *testing.T) {
	m := newDiskModel(1000 * mebibyte)
	m.runFor(time.Minute)
	m.flows = []*flowState{{bounds: elasticBounds}}
	rates, _ := m.runFor(2 * controlInterval)
	require.Less(t, rates[0], 1.25*initialBytesPerSecond/mebibyte)
}

func TestFlowWaitsForItsBytesUntilItsContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow, startedAt := New().NewFlow(GetBounds(mebibyte)), time.Now()
		require.NoError(t, flow.WaitForBytes(t.Context(), 3*mebibyte))
		require.Equal(t, 3*time.Second-maxCredit, time.Since(startedAt))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, flow.WaitForBytes(ctx, 100*mebibyte), context.DeadlineExceeded)
		require.Equal(t, 3*time.Second-maxCredit, time.Since(startedAt))

		ctx, cancel = context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		require.ErrorIs(t, flow.WaitForBytes(ctx, mebibyte), context.Canceled)
		require.Equal(t, 4*time.Second-maxCredit, time.Since(startedAt))
	})
}

func TestDiskThatHasBecomeSlowerCountsAsBusyOnlyUntilItsBaselineExpires(t *testing.T) {
	m := newDiskModel(1000*mebibyte, GetBounds(64*mebibyte))
	m.runFor(time.Second)
	m.baseLatency = 20 * time.Millisecond
	rates, _ := m.runFor(2 * baselineWindow)
	require.Less(t, rates[0], 20.0)
	m.runFor(10 * time.Second)
	rates, _ = m.runFor(5 * time.Second)
	require.InEpsilon(t, 64, rates[0], 0.01)
}
