package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// describeCatchUp returns the end of the sentence that gives a node's state.
func describeCatchUp(progress *adminv1.CatchUpProgress) string {
	if progress == nil {
		return ""
	}
	formatSeconds := func(seconds float64) time.Duration { return time.Duration(max(seconds, 1)) * time.Second }
	text := fmt.Sprintf(": %v behind", formatSeconds(progress.LagS))
	if progress.SnapshotBytes > 0 {
		text = fmt.Sprintf(": copied %d%% of a snapshot of %d MiB", 100*progress.CopiedBytes/progress.SnapshotBytes, (progress.SnapshotBytes+1<<20-1)>>20)
	}
	if progress.RemainingS > 0 {
		text += fmt.Sprintf(", about %v left", formatSeconds(progress.RemainingS))
	}
	return text
}

// diagnoseShards returns one problem for each mismatch, which all replicas of its group report.
func diagnoseShards(cluster *adminv1.ClusterStatus) (problems []string) {
	for _, member := range cluster.Members {
		for _, mismatch := range member.Status.GetShardMismatches() {
			problem := fmt.Sprintf("shard %d of group %d is corrupt: the checksum on %s is not that of a majority of the replicas compared",
				mismatch.Shard, member.Group, strings.Join(mismatch.Replicas, ", "))
			if !slices.Contains(problems, problem) {
				problems = append(problems, problem)
			}
		}
	}
	return problems
}
