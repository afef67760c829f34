package budget

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/host"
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

func TestExemptReadsPassAClosedGateButExhaustNoMemory(t *testing.T) {
	runWithHeapModel(t, 0, func(m *heapModel) {
		m.garbageBytes.Store(modelLimitBytes + 50<<20)
		m.measureMemory()
		require.False(t, m.StartExemptRead())
		m.garbageBytes.Store(modelLimitBytes)
		require.NotNil(t, m.StartRead())
		readCount := 0
		for ; readCount < 10_000 && m.StartExemptRead(); readCount++ {
		}
		require.Equal(t, 12<<20, readCount*readBytes) // The process had 900 MiB, and is exhausted at 928.
		m.FinishRead()
		require.True(t, m.StartExemptRead())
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

func TestReadsWaitOnlyIfBothTheRuntimeAndTheProcessExceedTheirLimits(t *testing.T) {
	for _, usage := range []struct{ runtimeBytes, externalBytes int64 }{{modelLimitBytes + 100<<20, 300 << 20}, {modelLimitBytes, 900 << 20}} {
		runWithHeapModel(t, 0, func(m *heapModel) {
			m.garbageBytes.Store(usage.runtimeBytes)
			m.externalBytes.Store(usage.externalBytes)
			require.Zero(t, m.measureReadDelay(1000), "%+v", usage)
		})
	}
}

func TestGarbageIsCollectedWithoutAnyRead(t *testing.T) {
	runWithHeapModel(t, 0, func(m *heapModel) {
		m.garbageBytes.Store(modelLimitBytes + 50<<20)
		time.Sleep(host.PollInterval + modelCollectionTime)
		require.Zero(t, m.garbageBytes.Load())
	})
}

func TestReadsWaitAgainAfterASuspension(t *testing.T) {
	runWithHeapModel(t, 100, func(m *heapModel) {
		m.liveBytes.Store(500 << 20)
		require.Positive(t, m.measureReadDelay(1000))
		m.liveBytes.Store(0)
		time.Sleep(suspensionTime + 2*host.PollInterval)
		m.garbageBytes.Store(500 << 20)
		require.Equal(t, modelCollectionTime, m.measureReadDelay(checksPerMeasurement))
	})
}

func TestHeapCountsAsShortBetweenBursts(t *testing.T) {
	runWithHeapModel(t, 0, func(m *heapModel) {
		m.liveBytes.Store(300 << 20)
		time.Sleep(host.PollInterval)
		m.liveBytes.Store(0)
		time.Sleep(shortageHold - time.Second)
		require.True(t, m.IsHeapShort())
	})
}

// The reader of a closed connection holds its memory until it has asked the gate again.
func TestEachClosureOfConnectionsWakesTheReadersAndIsFollowedByADrain(t *testing.T) {
	runWithHeapModel(t, 8000, func(m *heapModel) {
		m.liveBytes.Store(200 << 20)
		retry, startedAt := m.startReadsUntilRefused(), time.Now()
		for index, expectedCount := range []int{7000, 6125} {
			<-retry
			require.Equal(t, expectedCount, m.GetOpenCount())
			require.GreaterOrEqual(t, time.Since(startedAt), time.Duration(index+1)*drainTime)
			retry = m.StartRead()
			require.NotNil(t, retry)
		}
		m.liveBytes.Store(0)
	})
}

func (g *Guard) startReadsUntilRefused() <-chan struct{} {
	for range checksPerMeasurement {
		if retry := g.StartRead(); retry != nil {
			return retry
		}
		g.FinishRead()
	}
	return nil
}

func TestSomeConnectionsAreAdmittedWhateverTakesTheMemory(t *testing.T) {
	var log strings.Builder
	m := new(heapModel)
	bound := newConnectionBound(m, connectionBudget{maxCount: 800, connectionBytes: modelConnectionBytes}, slog.New(slog.NewTextHandler(&log, nil)))
	bound.fitCount(-1 << 30)
	require.EqualValues(t, 800/minConnectionDivisor, m.maxCount.Load())
	require.Empty(t, log.String())
	m.openCount.Store(m.maxCount.Load())
	bound.fitCount(-1 << 30)
	require.Contains(t, log.String(), "raise memory_budget_mib")
}

func countForcedCollections() uint64 {
	samples := []runtimemetrics.Sample{{Name: "/gc/cycles/forced:gc-cycles"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestGrowthOfTheConnectionsCausesOneCollection(t *testing.T) {
	runWithHeapModel(t, 0, func(m *heapModel) {
		initialCount := countForcedCollections()
		for _, step := range []struct{ openCount, expectedCount int64 }{{1000, 0}, {2000, 1}, {3000, 1}, {0, 1}, {2000, 2}} {
			m.openCount.Store(step.openCount)
			time.Sleep(time.Second)
			require.EqualValues(t, step.expectedCount, countForcedCollections()-initialCount, "openCount=%d", step.openCount)
		}
	})
}

func TestStoppedGuardHoldsBackNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, table := &heapModel{Guard: NewGuard()}, NewTable(1024)
		m.measureRuntime = func() (int64, int64) { return 2 << 30, modelLimitBytes }
		m.table.Store(&table)
		retry := m.startReadsUntilRefused()
		require.NotNil(t, retry)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		m.balanceMemory(ctx, table, nil, nil)
		<-retry
		require.Nil(t, m.startReadsUntilRefused())
	})
}

func TestReadsWaitForAnOverdueMeasurement(t *testing.T) {
	g, table, isMeasuring, mayFinish := NewGuard(), NewTable(1024), make(chan struct{}), make(chan struct{})
	g.measureRuntime = sync.OnceValues(func() (int64, int64) {
		close(isMeasuring)
		<-mayFinish
		return 2 << 30, modelLimitBytes
	})
	g.table.Store(&table)
	go g.startReadsUntilRefused()
	<-isMeasuring
	time.AfterFunc(50*time.Millisecond, func() { close(mayFinish) })
	admittedCount := 0
	for ; admittedCount < 10*maxCheckCount && g.StartRead() == nil; admittedCount++ {
	}
	require.Less(t, admittedCount, maxCheckCount)
}

func TestMeasurementsFollowTheResidentMemory(t *testing.T) {
	const byteCount, toleranceBytes = 64 << 20, 24 << 20
	debug.FreeOSMemory()
	initialBytes, _ := measureRuntime()
	data := make([]byte, byteCount)
	usedBytes, _ := measureRuntime()
	runtime.KeepAlive(data)
	require.InDelta(t, byteCount, usedBytes-initialBytes, toleranceBytes)
	debug.FreeOSMemory()
	usedBytes, _ = measureRuntime()
	require.InDelta(t, initialBytes, usedBytes, toleranceBytes, "released memory counts")

	if runtime.GOOS != "linux" {
		return
	}
	initialBytes = measureExternalMemory()
	mapping, err := syscall.Mmap(-1, 0, byteCount, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	require.NoError(t, err)
	for offset := 0; offset < byteCount; offset += os.Getpagesize() {
		mapping[offset] = 1
	}
	require.InDelta(t, byteCount, measureExternalMemory()-initialBytes, toleranceBytes)
	require.NoError(t, syscall.Munmap(mapping))
}
