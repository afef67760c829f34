package distributed

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/report"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// lineWatcher is a Progress output that calls its function with each line.
type lineWatcher func(line string)

func (w lineWatcher) Write(data []byte) (int, error) {
	w(string(data))
	return len(data), nil
}

// runGenerators runs four generators, two of them in region 0. If isLastLost,
// the generator of region 2 stops in the middle of the load.
func runGenerators(t *testing.T, cluster *localcluster.Cluster, isLastLost bool, historyDuration time.Duration) *report.Report {
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	regions := []int{0, 0, 1, 2}
	newOptions := func(index int) Options {
		options := Options{
			Share: workload.Share{Index: index, Count: len(regions)}, Region: regions[index], Progress: bench.NewProgress(t.Output()),
			CollectorAddress: listener.Addr().String(), Listener: listener, Layout: cluster.GetLayout(), LostTimeout: DefaultLostTimeout,
			Cluster: cluster.GetConfig(), CompareReplicas: !isLastLost && historyDuration == 0,
			HistoryDuration: historyDuration, SaveReport: func(preliminary *report.Report) { require.False(t, preliminary.InvariantsOK) },
		}
		for region := range cluster.GetLayout().RegionCount {
			options.Clients = append(options.Clients, client.Options{Endpoints: cluster.GetEndpoints(region)})
		}
		return options
	}
	failures := make(chan error, len(regions))
	for index := 1; index < len(regions); index++ {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		options := newOptions(index)
		if isLastLost && index == len(regions)-1 {
			options.Progress = bench.NewProgress(lineWatcher(func(line string) {
				if strings.Contains(line, "time   0 s") {
					time.AfterFunc(time.Second, cancel)
				}
			}))
		}
		go func() { failures <- RunMember(ctx, description, options) }()
	}
	result, err := RunCollector(t.Context(), description, newOptions(0))
	require.NoError(t, err)
	failureCount := 0
	for range len(regions) - 1 {
		if err := <-failures; err != nil {
			require.ErrorIs(t, err, context.Canceled)
			failureCount++
		}
	}
	require.Equal(t, isLastLost, failureCount == 1)
	require.NoError(t, result.WriteText(t.Output()))
	var page strings.Builder
	require.NoError(t, result.WriteHTML(&page))
	beforeTables, _, _ := strings.Cut(page.String(), "<h2>")
	require.Contains(t, beforeTables, "load machines: 4")
	require.Equal(t, isLastLost, strings.Contains(beforeTables, "A load machine of region 2 delivered no samples"))
	require.NotRegexp(t, "NaN|ZgotmplZ", page.String())
	return result
}

// All runs use one cluster at once, so their keys must not collide.
func TestGeneratorsProduceOneReport(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	t.Run("all deliver", func(t *testing.T) {
		t.Parallel()
		result := runGenerators(t, cluster, false, 0)
		require.True(t, result.OK)
		require.InEpsilon(t, 400, result.Regions[0].Count, 0.2)
		require.InEpsilon(t, 200, result.Regions[2].Count, 0.3)
		for _, invariant := range result.Invariants {
			require.Empty(t, invariant.Limitation, invariant.Name)
		}
		require.Positive(t, result.Servers[2].CPUCores)
		require.InDelta(t, 0.25, result.Servers[2].CoordinatedShare, 0.1)
	})
	t.Run("history is limited", func(t *testing.T) {
		t.Parallel()
		result := runGenerators(t, cluster, false, time.Second)
		require.True(t, result.OK)
		require.Less(t, result.CheckedCallCount, 2100, "the whole history has about 2,370 calls")
	})
	t.Run("one is lost", func(t *testing.T) {
		t.Parallel()
		result := runGenerators(t, cluster, true, 0)
		require.True(t, result.InvariantsOK)
		require.NotEmpty(t, result.Invariants[0].Limitation)
		require.Equal(t, []int{2}, result.LostRegions)
		require.False(t, result.Checks[0].OK, "the check includes the lost region")
	})
}

func TestSilentGeneratorIsLost(t *testing.T) {
	c := &collector{
		generator: &generator{Options: Options{Share: workload.Share{Count: 3}, LostTimeout: time.Minute, Progress: bench.NewProgress(t.Output())}},
		roster:    &roster{peers: []peer{{}, {delivery: &delivery{}}, {lastSeen: time.Now().Add(-time.Hour)}}},
	}
	others, err := c.waitForDeliveries(t.Context(), time.Now().Add(-2*time.Minute))
	require.NoError(t, err)
	require.Equal(t, []bool{false, true}, []bool{others[0].isLost, others[1].isLost})
}

func TestRosterRefusesMismatchedGenerators(t *testing.T) {
	r := &roster{regionCount: 3, peers: make([]peer, 2)}
	valid := heartbeat{Version: protocolVersion, Index: 1, Count: 2, ProcessID: 1}
	_, err := r.addHeartbeat(valid)
	require.NoError(t, err)
	for expected, edit := range map[string]func(*heartbeat){
		"protocol version": func(h *heartbeat) { h.Version++ },
		"scenario differs": func(h *heartbeat) { h.ScenarioDigest[0]++ },
		"generator is 1/3": func(h *heartbeat) { h.Count++ },
		"region is 3":      func(h *heartbeat) { h.Region = 3 },
		"another process":  func(h *heartbeat) { h.ProcessID++ },
	} {
		state := valid
		edit(&state)
		_, err := r.addHeartbeat(state)
		require.ErrorContains(t, err, expected)
	}
}

func TestRosterServesTheScenarioTimeOnceItIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &roster{origin: time.Now()}
		require.HTTPStatusCode(t, r.newHandler().ServeHTTP, http.MethodGet, pathTime, nil, http.StatusServiceUnavailable)
		r.start = 10 * time.Second
		time.Sleep(7500 * time.Millisecond)
		require.HTTPBodyContains(t, r.newHandler().ServeHTTP, http.MethodGet, pathTime, nil, "-2.500000")
	})
}

func TestUncertaintyCoversAsymmetricDelayAndDrift(t *testing.T) {
	const requestDelay, replyDelay, drift = 90 * time.Millisecond, 10 * time.Millisecond, 0.0005
	base := time.Now()
	getCollectorTime := func(local time.Time) time.Duration {
		return time.Hour + time.Duration(float64(local.Sub(base))*(1+drift))
	}
	var exchanges []exchange
	for second := range time.Duration(600) {
		sent := base.Add(second * time.Second)
		exchanges = append(exchanges, exchange{sent, sent.Add(requestDelay + replyDelay), getCollectorTime(sent.Add(requestDelay))})
	}
	exchanges[300].received = exchanges[300].received.Add(900 * time.Millisecond) // One slow reply must not inflate the bound.
	origin, end := exchanges[0].getOrigin(), base.Add(600*time.Second)
	trueError := (getCollectorTime(end) - end.Sub(origin)).Abs()
	uncertainty := getUncertainty(exchanges, origin, end)
	require.GreaterOrEqual(t, uncertainty, trueError)
	require.Less(t, uncertainty, trueError+requestDelay+5*time.Millisecond)
}
