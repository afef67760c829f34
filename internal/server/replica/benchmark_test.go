package replica

import (
	"cmp"
	"flag"
	"fmt"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/server/budget"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/hugepage"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/server/transport"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var (
	benchmarkSlotCount = flag.Int("slots", 8000, "slots that BenchmarkExecution delivers as a backlog; a paced case has half as many")
	benchmarkMemoryMiB = flag.Int("memory-mib", 4096, "memory budget of the node of BenchmarkExecution")
	profileDirectory   = flag.String("profile-directory", "", "`directory` for a CPU profile of each case of BenchmarkExecution")
)

const stallSlotInterval, stalledSlotCount, substituteSlotCount = 250, 150, 40

// executionCase is a load of one replica. Unless isPaced, all slots are a backlog.
type executionCase struct {
	name                   string
	groupCount, slotLength int
	batchLength            int // 0 for one batch per slot.
	hotFraction            float64
	isPaced                bool
	// Each group sends its reports every reportTickCount ticks, or in every tick if that is 0.
	reportTickCount int
	// hasStalls delays the reports of one slot in stallSlotInterval by stalledSlotCount slots. Half of the
	// groups also have two substitutes, whose copies follow after substituteSlotCount slots.
	hasStalls bool
	// lagSlotCount delays all reports of half of the groups.
	lagSlotCount int
}

// BenchmarkExecution runs the execution role with its real driver and store, and checks the final state. The
// benchmark replaces the other roles: it validates, prefetches and delivers the slots, and sends the other groups' reports.
//
//	go test ./internal/server/replica -run '^$' -bench Execution -benchtime 1x
func BenchmarkExecution(b *testing.B) {
	hugepage.EnableForHeap(3 << 30)
	for _, test := range []executionCase{
		{name: "one_group", groupCount: 1, slotLength: 250, hotFraction: 0.1},
		{name: "three_groups", groupCount: 3, slotLength: 250, hotFraction: 0.05},
		{name: "six_groups", groupCount: 6, slotLength: 250, hotFraction: 0.05},
		{name: "one_chain", groupCount: 1, slotLength: 250, hotFraction: 1},
		{name: "paced", groupCount: 6, slotLength: 130, hotFraction: 0.05, isPaced: true},
		{name: "capacity", groupCount: 3, slotLength: 160, hotFraction: 0.05, isPaced: true},
		// A node of 22 groups at 180,000 and 360,000 trades/s, and one with a hot account of about 15,000 trades/s.
		{name: "full_size", groupCount: 22, slotLength: 46, batchLength: 2, hotFraction: 0.01, isPaced: true, reportTickCount: 6},
		{name: "twice_full_size", groupCount: 22, slotLength: 110, batchLength: 2, hotFraction: 0.03, isPaced: true, reportTickCount: 6},
		{name: "stalled_chain", groupCount: 22, slotLength: 76, batchLength: 2, hotFraction: 0.075, isPaced: true, reportTickCount: 6, hasStalls: true},
		{name: "lagging_groups", groupCount: 22, slotLength: 76, batchLength: 2, hotFraction: 0.01, isPaced: true, reportTickCount: 6, lagSlotCount: 200},
		{name: "hot_backlog", groupCount: 22, slotLength: 76, batchLength: 2, hotFraction: 0.075},
	} {
		b.Run(test.name, func(b *testing.B) {
			require.Equal(b, 1, b.N, "run with -benchtime 1x")
			measureExecution(b, test)
		})
	}
}

// openBenchmarkDriver returns the Driver of group in a cluster of one region, whose other nodes are silent.
func openBenchmarkDriver(b *testing.B, groupCount, group int) *Driver {
	cluster := config.NewCluster()
	cluster.Regions, cluster.MemoryBudgetMiB = []string{"a"}, *benchmarkMemoryMiB
	var listeners []net.Listener
	for index := range groupCount {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		b.Cleanup(func() { _ = socket.Close() }) // The transport closes its own.
		listeners = append(listeners, socket)
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: fmt.Sprint("a", index), Region: "a", Group: index, PeerAddress: socket.Addr().String()})
	}
	d := NewDriver(hosttest.NewHost(b.TempDir(), cluster, topology.NodeID(group)))
	d.Scrubber = new(fakeScrubber)
	hosttest.OpenStorage(b, d.Host, storage.Options{OnDurable: d.SetDurableSlot})
	hosttest.OpenTransport(b, d.Host, transport.Config{Listener: listeners[group]})
	return d
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// populateHeap makes byteCount further bytes of the heap resident, as they are in a server after its first collection.
func populateHeap(byteCount int) {
	chunk := make([]byte, byteCount)
	hugepage.Populate(chunk)
	runtime.KeepAlive(chunk)
	runtime.GC()
}

func measureExecution(b *testing.B, test executionCase) {
	w := newTradeWorkload(b, protocoltest.NewLayout(1, test.groupCount), test.hotFraction)
	d := openBenchmarkDriver(b, test.groupCount, w.group)
	w.loadStore(b, d.Storage.Store)
	slots := make([]tradeSlot, *benchmarkSlotCount)
	if test.isPaced {
		slots = slots[:len(slots)/2]
	}
	for index := range slots {
		slots[index] = w.generateSlot(b, state.GetEndedSlot(protocoltest.StartTime)+state.Slot(index), test.slotLength, cmp.Or(test.batchLength, test.slotLength))
	}
	// The collector runs as often as in a server, whose heap lacks the generated slots.
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	runtimeBytes := budget.NewTable(*benchmarkMemoryMiB).RuntimeBytes
	defer debug.SetGCPercent(debug.SetGCPercent(int(100 * runtimeBytes / 2 / int64(memory.HeapAlloc))))
	populateHeap(int(runtimeBytes / 2))

	r, err := newReplica(d, &node.Status{Trusted: true})
	require.NoError(b, err)
	r.pacer.isBusy.Store(true)
	var role sync.WaitGroup
	runner := r.runners[protocol.RoleExecution]
	totalSeconds, stepSeconds := 0.0, make([]float64, 0, 8*len(slots))
	runner.stepSeconds = prometheus.ObserverFunc(func(seconds float64) {
		totalSeconds, stepSeconds = totalSeconds+seconds, append(stepSeconds, seconds)
	})
	role.Go(func() { r.runRole(runner) })
	if *profileDirectory != "" {
		file, err := os.Create(fmt.Sprintf("%s/%s.pprof", *profileDirectory, test.name))
		require.NoError(b, err)
		defer func() { require.NoError(b, file.Close()) }()
		require.NoError(b, pprof.StartCPUProfile(file))
	}
	start, startCPUTime := time.Now(), getProcessCPUTime(b)
	feedSlots(b, r, slots, test)
	attemptCount := float64(len(slots) * test.slotLength)
	b.ReportMetric(attemptCount/time.Since(start).Seconds(), "attempts/s")
	b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/attemptCount, "cpu-µs/attempt")
	b.ReportMetric(0, "ns/op")
	if *profileDirectory != "" {
		pprof.StopCPUProfile()
	}
	r.requestStop()
	runner.wakeRole()
	role.Wait()
	b.ReportMetric(totalSeconds*1e6/attemptCount, "step-µs/attempt")
	if slices.Sort(stepSeconds); test.hasStalls { // The median of the longest steps, of which each stall causes one.
		b.ReportMetric(1e3*stepSeconds[len(stepSeconds)-1-len(slots)/stallSlotInterval/2], "longest-step-ms")
	}
	r.pacer.alarm.Close()
	r.stopWorkers()
	w.checkStore(b, d.Storage.Store)
}

// feedSlots ticks until slots are applied. The reports of the even groups precede their slot, and the others follow its delivery.
func feedSlots(b *testing.B, r *replica, slots []tradeSlot, test executionCase) {
	const prefetchedSlotCount, postedSlotCount = 100, 50 // Ahead of the delivered slot.
	d, runner, firstSlot := r.driver, r.runners[protocol.RoleExecution], slots[0].delivery.Slot
	start, view := d.Clock.GetMonotonic(), protocoltest.NewContext(d.Layout, d.Self).View
	view.ClockOffset = firstSlot.GetEndTime() - start
	r.postInput(protocol.RoleExecution, view)
	unsentReports, tickCount := make([][]protocol.Envelope, d.Layout.GroupCount), 0
	postReports := func(slot *tradeSlot, parity int) {
		for group := parity; group < len(slot.reports); group += 2 {
			if len(slot.reports[group]) > 0 {
				unsentReports[group] = append(unsentReports[group], protocol.Envelope{To: runner.role, Peer: topology.NodeID(group), Body: &wire.Reports{Data: slot.reports[group]}})
			}
			if test.reportTickCount == 0 {
				r.pushEnvelopes(runner, unsentReports[group])
				unsentReports[group] = unsentReports[group][:0]
			}
		}
	}
	var progress protocol.Progress
	var outputs inputs
	for prefetchedCount, postedCount, reportedCount := 0, 0, 0; progress.Applied < slots[len(slots)-1].delivery.Slot; time.Sleep(tickInterval) {
		require.NoError(b, d.Context.Err())
		for _, other := range r.runners {
			if other != runner {
				other.mailbox.swapInputs(&outputs)
				for _, posted := range protocoltest.ListBodies[*protocol.Progress](outputs.envelopes) {
					progress.Delivered, progress.Applied = max(progress.Delivered, posted.Delivered), max(progress.Applied, posted.Applied)
				}
				outputs.resetInputs()
			}
		}
		now, deliveredCount := d.Clock.GetMonotonic(), int(max(progress.Delivered+1, firstSlot)-firstSlot)
		dueCount := deliveredCount + postedSlotCount
		if test.isPaced {
			dueCount = int((now - start) / state.SlotWidth)
		}
		for ; prefetchedCount < min(dueCount+prefetchedSlotCount-postedSlotCount, len(slots)); prefetchedCount++ {
			prefetchSlot(b, r, &slots[prefetchedCount])
		}
		for ; postedCount < min(dueCount, len(slots)); postedCount++ {
			postReports(&slots[postedCount], 0)
			r.pushEnvelopes(runner, []protocol.Envelope{{To: runner.role, Body: slots[postedCount].delivery}})
		}
		for ; reportedCount < min(deliveredCount, dueCount-test.lagSlotCount); reportedCount++ {
			if !test.hasStalls || reportedCount%stallSlotInterval != 0 || reportedCount+stalledSlotCount >= len(slots) {
				postReports(&slots[reportedCount], 1)
			}
			if late := reportedCount - substituteSlotCount; test.hasStalls && late > 0 && late%stallSlotInterval != 0 {
				postReports(&slots[late], 1)
				postReports(&slots[late], 1)
			}
			if test.hasStalls && reportedCount%stallSlotInterval == stalledSlotCount {
				postReports(&slots[reportedCount-stalledSlotCount], 1)
			}
		}
		for group := 0; test.reportTickCount > 0 && group < len(unsentReports); group++ {
			if (group+tickCount)%test.reportTickCount == 0 {
				r.pushEnvelopes(runner, unsentReports[group])
				unsentReports[group] = unsentReports[group][:0]
			}
		}
		if tickCount++; runner.isDue(now) {
			runner.wakeRole()
		}
	}
}

func prefetchSlot(b *testing.B, r *replica, slot *tradeSlot) {
	layout := r.driver.Layout
	var keys []string
	var program txn.Program
	for _, candidate := range slot.delivery.Batches {
		keys = slices.Grow(keys, 6*candidate.Batch.Count)
		_, err := candidate.Batch.Validate(layout, layout.GetGroup(r.driver.Self), &program, func(program *txn.Program) {
			for index := range program.Keys {
				if program.IsLocal(index) {
					keys = append(keys, program.Keys[index].Key)
				}
			}
		})
		require.NoError(b, err)
	}
	r.startWork(&protocol.Envelope{Body: &protocol.Prefetch{Keys: keys}})
}
