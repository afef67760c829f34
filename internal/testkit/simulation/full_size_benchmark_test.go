package simulation

import (
	"flag"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/hugepage"
)

var (
	probeScenario  = newFullSizeScenario()
	probeChecks    = flag.Bool("probe-checks", false, "apply all checks of a scripted test, which takes several times the time and memory")
	probeGCPercent = flag.Int("probe-gc-percent", 100, "target of the garbage collector")
)

func init() {
	s := &probeScenario
	flag.IntVar(&s.GroupCount, "probe-groups", s.GroupCount, "number of groups")
	flag.Float64Var(&s.Rate, "probe-rate", s.Rate, "trades per second, with those of the hot accounts")
	flag.Float64Var(&s.HotRate, "probe-hot-rate", s.HotRate, "trades per second of the two hot accounts")
	flag.Float64Var(&s.PairShare, "probe-pair-share", s.PairShare, "share of the hot trades that are between the hot accounts")
	flag.Float64Var(&s.UnrelatedShare, "probe-unrelated-share", s.UnrelatedShare, "share of the other trades whose accounts no trade shares")
	flag.Float64Var(&s.ReadShare, "probe-read-share", s.ReadShare, "share of the requests that are strict reads")
	flag.Float64Var(&s.Scale, "probe-scale", s.Scale, "number of trades for which a simulated one stands; see fullSizeScenario")
	flag.DurationVar(&s.RampTime, "probe-ramp", s.RampTime, "time in which the load rises, before the measurement")
	flag.DurationVar(&s.Duration, "probe-duration", s.Duration, "length of the measured load")
	flag.DurationVar(&s.LocalDelay, "probe-local-delay", s.LocalDelay, "one-way delay within a region")
	flag.Float64Var(&s.StolenShare, "probe-steal", s.StolenShare, "median share of stolen CPU time")
	flag.Float64Var(&s.PauseRate, "probe-pause-rate", s.PauseRate, "pauses of random servers per second, each of 300 ms")
	flag.BoolVar(&s.PausesEvaluators, "probe-pause-evaluators", false, "pause the evaluator of one region after another")
	for role := range protocol.RoleDriver {
		flag.Float64Var(&s.CostFactors[role], fmt.Sprintf("probe-%v-factor", role), 1, "factor on the measured CPU time of that role")
	}
}

// BenchmarkFullSize prints the simulated latencies, counters and utilizations of a fullSizeScenario. Use -benchtime 1x.
func BenchmarkFullSize(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(*probeGCPercent))
	hugepage.EnableForHeap(16 << 30)
	for b.Loop() {
		c := newCluster(newScheduler(*scriptSeed), probeScenario.newProfile(), Options{})
		require.NoError(b, c.catchFailure(func() {
			c.initializeCluster()
			if c.activateMaxVersion(); !*probeChecks {
				c.stopChecks()
			}
			l := (&script{cluster: c}).startFullSizeLoad(probeScenario)
			l.printIntervals()
			l.waitForResults()
			l.printLatencies()
			trades := l.selectClasses(tradeClasses...)
			b.ReportMetric(trades.getQuantile(0.9999), "p99.99-ratio")
			b.ReportMetric(float64(l.countRefusals()), "refusals")
			if *probeChecks {
				c.checkRecovery()
			}
		}))
	}
}

// clusterUsage is the state of all servers at one time.
type clusterUsage struct {
	time     time.Duration
	counters map[string]uint64
	roles    [][protocol.RoleCount]roleUsage // By node.
}

func (s *script) getClusterUsage() clusterUsage {
	usage := clusterUsage{time: s.now, counters: map[string]uint64{}, roles: make([][protocol.RoleCount]roleUsage, len(s.hosts))}
	for id, h := range s.hosts {
		for name, count := range h.process.node.GetStatus().Counters {
			usage.counters[name] += count
		}
		for role := range protocol.RoleCount {
			usage.roles[id][role] = h.process.threads.roles[role].usage
		}
	}
	return usage
}

// getUtilization returns the mean and the highest share of the time since earlier that role has spent in steps.
func (u *clusterUsage) getUtilization(earlier *clusterUsage, role protocol.Role) (mean, highest float64) {
	for id := range u.roles {
		utilization := float64(u.roles[id][role].busyTime-earlier.roles[id][role].busyTime) / float64(u.time-earlier.time)
		mean, highest = mean+utilization/float64(len(u.roles)), max(highest, utilization)
	}
	return mean, highest
}

func (u *clusterUsage) getRate(earlier *clusterUsage, counter string) float64 {
	return (float64(u.counters[counter]) - float64(earlier.counters[counter])) / (u.time - earlier.time).Seconds()
}

// printIntervals runs the measured load.
func (l *fullSizeLoad) printIntervals() {
	first := l.getClusterUsage()
	last := first
	for l.now < l.endTime {
		l.runFor(min(time.Second, l.endTime-l.now))
		previous := last
		last = l.getClusterUsage()
		fmt.Printf("until %v: mean/highest utilization", l.now-l.startTime)
		for role := range protocol.RoleDriver {
			mean, highest := last.getUtilization(&previous, role)
			fmt.Printf(" %v %.2f/%.2f", role, mean, highest)
		}
		slowHosts := slices.DeleteFunc(slices.Clone(l.hosts), func(h *host) bool { return !isSlow(h) })
		fmt.Printf("\n    %d nodes are slow; per second:", len(slowHosts))
		for _, name := range []string{"attempts_shared", "reshares", "evaluator_changes", "nodes_found_slow", "report_pulls", "calls_refused_overloaded"} {
			fmt.Printf(" %s=%.0f", name, last.getRate(&previous, name))
		}
		fmt.Println()
	}
	fmt.Print("counters per node and second:")
	for _, name := range slices.Sorted(maps.Keys(last.counters)) {
		if rate := last.getRate(&first, name); rate > 0 {
			fmt.Printf(" %s=%.2f", name, rate/float64(len(l.hosts)))
		}
	}
	fmt.Println()
	l.printWork(&first, &last)
}

func (l *fullSizeLoad) printWork(first, last *clusterUsage) {
	nodeSeconds := float64(len(l.hosts)) * l.Duration.Seconds()
	for role := range protocol.RoleDriver {
		var cpuTime time.Duration
		var counts workCounts
		for id := range l.hosts {
			cpuTime += last.roles[id][role].cpuTime - first.roles[id][role].cpuTime
			for kind := range counts {
				counts[kind] += last.roles[id][role].counts[kind] - first.roles[id][role].counts[kind]
			}
		}
		fmt.Printf("%v per node and second: %.1f ms", role, 1000*cpuTime.Seconds()/nodeSeconds)
		for kind, count := range counts {
			if count > 0 {
				fmt.Printf(" %v=%.0f", workKind(kind), float64(count)/nodeSeconds)
			}
		}
		fmt.Println()
	}
}

func (l *fullSizeLoad) printLatencies() {
	for start := time.Duration(0); start < l.Duration; start += time.Second {
		l.selectSamples(start, start+time.Second, tradeClasses...).printQuantiles(fmt.Sprint("trades from ", start))
	}
	trades := l.selectClasses(tradeClasses...)
	trades.printQuantiles("all trades")
	l.selectClasses(ordinaryTrade).printQuantiles("ordinary trades")
	l.selectClasses(hotTrade).printQuantiles("hot trades")
	l.selectClasses(unrelatedTrade).printQuantiles("unrelated trades")
	l.selectClasses(strictRead).printQuantiles("strict reads")
	answered := trades[:trades.countResults()]
	answered.printMeanTrace("all trades")
	answered[len(answered)*999/1000:].printMeanTrace("slowest 0.1%")
	var hedgeCount int
	for _, c := range l.clients {
		hedgeCount += c.hedgeCount
	}
	fmt.Printf("with the ramp: %d refusals, %d hedges\n", l.countRefusals(), hedgeCount)
}

func (s sampleList) printQuantiles(title string) {
	if len(s) > 0 {
		fmt.Printf("%-16s %s\n", title, s.formatQuantiles())
	}
}

func (s sampleList) printMeanTrace(title string) {
	var total, headroom, votes, queue, reports, remoteShare float64
	weight := 1 / float64(len(s))
	for _, sample := range s {
		toMilliseconds := func(duration time.Duration) float64 { return weight * float64(duration) / float64(millisecond) }
		total, headroom, votes = total+toMilliseconds(sample.latency), headroom+toMilliseconds(sample.trace.Headroom), votes+toMilliseconds(sample.trace.VoteWait)
		if queue, reports = queue+toMilliseconds(sample.trace.ExecutionQueue), reports+toMilliseconds(sample.trace.ReportWait); sample.trace.Remote {
			remoteShare += weight
		}
	}
	fmt.Printf("%-16s mean ms: total %.0f, headroom %.0f, votes %.0f, execution queue %.0f, reports %.0f, other %.0f; remote results %.1f%%\n",
		title, total, headroom, votes, queue, reports, total-headroom-votes-queue-reports, 100*remoteShare)
}
