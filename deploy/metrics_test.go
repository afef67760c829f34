package deploy

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

// minutesPerPhase is the time for which promtool sees each phase. It exceeds the delay of the alerts that the test expects.
const minutesPerPhase = 20

// scrape holds the value of each series, with the labels that prometheus.yml adds.
type scrape map[string]float64

var samplePattern = regexp.MustCompile(`(?m)^((?:forestamp|process)_\w+)(?:\{(.*)\})? (\S+)$`)

func scrapeNodes(cluster *localclustertest.Cluster, runningCount int) scrape {
	values := scrape{}
	for id, node := range cluster.GetConfig().Nodes {
		labels := fmt.Sprintf(`job="forestamp",instance=%q,region=%q,`, node.Name, node.Region)
		if values["up{"+labels+"}"] = 0; id >= runningCount {
			continue
		}
		values["up{"+labels+"}"] = 1
		_, body := cluster.GetPage(topology.NodeID(id), cluster.GetClientTLSConfig(), "/metrics")
		for _, match := range samplePattern.FindAllStringSubmatch(body, -1) {
			value, err := strconv.ParseFloat(match[3], 64)
			require.NoError(cluster.T, err)
			values[match[1]+"{"+labels+match[2]+"}"] = value
		}
	}
	return values
}

var counterPattern = regexp.MustCompile(`^\w+_(total|bucket|sum|count)\{`)

// requireResults requires a result for each query after a phase in which the gauges
// are those of last, and the counters rise each minute as they did from first to last.
func requireResults(t *testing.T, first, last scrape, queries ...string) {
	type object = map[string]any
	var series, tests []object
	for name, value := range last {
		increase := 0.0
		if counterPattern.MatchString(name) {
			increase = value - first[name]
		}
		series = append(series, object{"series": name, "values": fmt.Sprintf("%f+%fx%d", value, increase, minutesPerPhase)})
	}
	for _, query := range queries {
		tests = append(tests, object{
			// The comparison removes NaN.
			"expr": "group((" + query + ") >= -Inf)", "eval_time": fmt.Sprint(minutesPerPhase, "m"), "exp_samples": []object{{"labels": "{}", "value": 1}},
		})
	}
	rulePath, err := filepath.Abs("alerts.yml")
	require.NoError(t, err)
	document, err := yaml.Marshal(object{"rule_files": []string{rulePath}, "tests": []object{{"interval": "1m", "input_series": series, "promql_expr_test": tests}}})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "test.yml")
	require.NoError(t, os.WriteFile(path, document, 0o600))
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func listDashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	document, err := os.ReadFile("grafana-dashboard.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(document, &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$region", "r0|r1", "$__rate_interval", "4m").Replace(target.Expr))
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

// listAlertQueries returns the metrics of the rules, and their conditions with comparisons that filter nothing.
func listAlertQueries(t *testing.T) (queries []string) {
	var file struct {
		Groups []struct {
			Rules []struct{ Expr string }
		}
	}
	document, err := os.ReadFile("alerts.yml")
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(document, &file))
	for _, rule := range file.Groups[0].Rules {
		queries = append(queries, regexp.MustCompile(`[\w:]*forestamp_[\w:]+`).FindAllString(rule.Expr, -1)...)
		if !strings.HasPrefix(rule.Expr, "absent(") {
			queries = append(queries, regexp.MustCompile(` ([<>]=?|[=!]=) (?:bool )?`).ReplaceAllString(rule.Expr, " $1 bool "))
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

func TestQueriesAndAlertsWorkOnTheMetricsOfRealNodes(t *testing.T) {
	requirePromtool(t)
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, TLS: true})
	load := cluster.NewLoad()
	load.StartWorker(0, func() bool {
		_, err := load.Clients[0].Put(context.Background(), "key", nil)
		if err == nil {
			_, err = load.Clients[0].Get(context.Background(), "key")
		}
		return err == nil
	})
	requireResultsUnderLoad := func(runningCount int, queries ...string) {
		first := scrapeNodes(cluster, runningCount)
		load.WaitForSuccesses(20, 0)
		requireResults(t, first, scrapeNodes(cluster, runningCount), queries...)
	}
	formatAlert := func(name, labels string) string {
		return fmt.Sprintf(`ALERTS{alertstate="firing",alertname=~"Forestamp(%s)",%s}`, name, labels)
	}
	// The other alerts depend on the speed or the disk of the machine.
	noFault := "absent(" + formatAlert(".*Down|Group.*|Replica(Quarantined|sDiffer)|Configurations.*|Erasure.*|Clock.*|Cluster.*|Connection.*", "") + ")"
	requireResultsUnderLoad(3, append(append(listDashboardQueries(t), listAlertQueries(t)...), noFault)...)

	// Every commit now waits for the slow node.
	require.NoError(t, cluster.GetNode(2).Crash())
	_, err := cluster.GetNode(1).SetThrottle(localcluster.Throttle{Run: 20 * time.Millisecond, Stop: 80 * time.Millisecond})
	require.NoError(t, err)
	cluster.WaitUntil("the slow node", func() bool { return cluster.GetMetric(1, "forestamp_slow") == 1 })
	requireResultsUnderLoad(2, formatAlert("NodeSlow", `instance="r1n0"`), formatAlert("NodeDown", `instance="r2n0"`),
		formatAlert("LinkBroken", `instance="r0n0",peer="r2n0"`), formatAlert("GroupAtQuorumLimit", `group="0"`))

	require.NoError(t, cluster.GetNode(1).Crash())
	first := scrapeNodes(cluster, 1)
	countFailures := func() float64 {
		return cluster.GetMetric(0, "forestamp_client_latency_seconds_count") - cluster.GetMetric(0, `forestamp_client_latency_seconds_bucket{le="16.384"}`)
	}
	failureCount := max(countFailures(), 0)
	cluster.WaitUntil("failed requests", func() bool {
		return countFailures() > failureCount && cluster.GetMetric(0, "forestamp_decision_lag_seconds") > 5
	})
	requireResults(t, first, scrapeNodes(cluster, 1), formatAlert("GroupWithoutQuorum", ""), formatAlert("ReplicaLagging", `instance="r0n0"`),
		formatAlert("TailLatencyHigh", `region="r0"`), formatAlert("CallsFailing", `region="r0"`))
}
