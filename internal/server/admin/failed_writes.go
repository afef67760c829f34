package admin

import (
	"fmt"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// A node's writes without a result are a finding if they exceed both limits.
const (
	maxFailureShare = 0.01
	maxFailuresPerS = 1
)

// diagnoseFailedWrites reports an overload, which no node's state shows. It uses the clients' reports,
// because a client that has been refused fails most of its further calls without sending them.
func diagnoseFailedWrites(cluster *adminv1.ClusterStatus) []*adminv1.Finding {
	var nodes []string
	var resultsPerS, failuresPerS float64
	for _, member := range cluster.Members {
		latency := member.Status.GetLatency()
		if latency.GetFailuresPerS() > max(maxFailuresPerS, maxFailureShare*(latency.GetResultsPerS()+latency.GetFailuresPerS())) {
			nodes, resultsPerS, failuresPerS = append(nodes, member.Name), resultsPerS+latency.ResultsPerS, failuresPerS+latency.FailuresPerS
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return []*adminv1.Finding{{Kind: adminv1.Finding_KIND_SLOW, Nodes: nodes, Text: fmt.Sprintf(
		"%.0f%% of the writes of the last 10 s through %s were refused or timed out, %.0f per second",
		100*failuresPerS/(resultsPerS+failuresPerS), formatNames(nodes), failuresPerS)}}
}
