package budget

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	modelConnectionBytes = 45_000
	modelLimitBytes      = 380 << 20
	modelCollectionTime  = 100 * time.Millisecond
)

// heapModel is a process with the default budget, whose row cache has nothing to lend.
type heapModel struct {
	*Guard
	openCount, maxCount, liveBytes, garbageBytes atomic.Int64
}

func (m *heapModel) GetOpenCount() int { return int(m.openCount.Load()) }

func (m *heapModel) SetMemoryBound(count int) {
	m.maxCount.Store(int64(count))
	m.openCount.Store(min(m.openCount.Load(), int64(count)))
}

func (m *heapModel) getRetainedBytes() int64 {
	return m.liveBytes.Load() + m.openCount.Load()*modelConnectionBytes
}

// runWithHeapModel passes test a model with openCount connections, on a simulated clock.
func runWithHeapModel(t *testing.T, openCount int64, test func(m *heapModel)) {
	synctest.Test(t, func(t *testing.T) {
		m := &heapModel{Guard: NewGuard()}
		m.openCount.Store(openCount)
		m.measureRuntime = func() (int64, int64) { return m.getRetainedBytes() + m.garbageBytes.Load(), modelLimitBytes }
		m.measureExternal = func() int64 { return 520 << 20 }
		updateLoan := func(isUrgent bool) int64 {
			if isUrgent {
				time.Sleep(modelCollectionTime)
				m.garbageBytes.Store(0)
			}
			return modelLimitBytes - m.getRetainedBytes()
		}
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			m.balanceMemory(ctx, NewTable(1024), updateLoan, newConnectionBound(m, connectionBudget{maxCount: 12288, connectionBytes: modelConnectionBytes}, slog.New(slog.DiscardHandler)))
		}()
		time.Sleep(time.Second + time.Millisecond)
		test(m)
		cancel()
		<-stopped
	})
}

// measureReadDelay returns how long readCount reads wait.
func (m *heapModel) measureReadDelay(readCount int) time.Duration {
	startedAt := time.Now()
	for range readCount {
		for retry := m.StartRead(); retry != nil; retry = m.StartRead() {
			<-retry
		}
		m.FinishRead()
	}
	return time.Since(startedAt)
}

func TestReadsWaitForOneCollectionIfGarbageExceedsTheLimit(t *testing.T) {
	runWithHeapModel(t, 2000, func(m *heapModel) {
		m.garbageBytes.Store(modelLimitBytes - m.getRetainedBytes())
		require.Zero(t, m.measureReadDelay(1000))
		m.garbageBytes.Add(50 << 20)
		require.Equal(t, modelCollectionTime, m.measureReadDelay(checksPerMeasurement))
		require.Equal(t, 2000, m.GetOpenCount())
		require.False(t, m.IsHeapShort())
	})
}

func TestUnfinishedReadsCountAsMemory(t *testing.T) {
	runWithHeapModel(t, 0, func(m *heapModel) {
		m.garbageBytes.Store(modelLimitBytes)
		readCount := 0
		for ; readCount < 10_000 && m.StartRead() == nil; readCount++ {
		}
		require.Less(t, readCount*readBytes, 64<<20)
	})
}

func TestConnectionsAreClosedOnlyIfTheWorkInProgressFreesNoMemory(t *testing.T) {
	runWithHeapModel(t, 5000, func(m *heapModel) {
		m.liveBytes.Store(220 << 20)
		time.AfterFunc(drainTime*3/4, func() { m.liveBytes.Store(0) })
		require.InDelta(t, drainTime, m.measureReadDelay(checksPerMeasurement), float64(drainTime/4))
		require.Equal(t, 5000, m.GetOpenCount())

		m.liveBytes.Store(220 << 20)
		m.measureReadDelay(checksPerMeasurement)
		require.Less(t, m.getRetainedBytes(), int64(modelLimitBytes))
		require.Greater(t, m.GetOpenCount(), 2500)
	})
}

func TestReadsContinueIfClientsAreNotTheCause(t *testing.T) {
	runWithHeapModel(t, 100, func(m *heapModel) {
		m.liveBytes.Store(500 << 20)
		require.Equal(t, 2*modelCollectionTime, m.measureReadDelay(1000))
		require.Equal(t, 100, m.GetOpenCount())
	})
}

func TestConnectionsAreAdmittedWhileTheyLeaveRoom(t *testing.T) {
	runWithHeapModel(t, 0, func(m *heapModel) {
		initialCount := m.maxCount.Load()
		require.InDelta(t, modelLimitBytes-NewTable(1024).RuntimeBytes*3/8, initialCount*modelConnectionBytes, modelConnectionBytes)
		m.openCount.Store(4000)
		m.liveBytes.Store(150 << 20)
		time.Sleep(time.Second)
		require.EqualValues(t, 4000, m.maxCount.Load())
		require.True(t, m.IsHeapShort())
		m.liveBytes.Store(0)
		time.Sleep(shortageHold + time.Second)
		require.False(t, m.IsHeapShort())
		require.InDelta(t, initialCount, m.maxCount.Load(), 1)
	})
}
