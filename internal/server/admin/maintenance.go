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
	if progress.KeepsDisputedStore {
		return ": it needs a snapshot, which may delete the only correct copy of a differing shard. " +
			"To permit that, stop it, save a copy of its data directory, delete the file SCRUB and start it"
	}
	if progress.SnapshotRefusal != "" {
		return ": it refuses a snapshot, because " + progress.SnapshotRefusal + ". Start any replica that is down, or write the correct value"
	}
	if len(progress.UnmatchedPeers) > 0 {
		return ": its store has nothing in common with that of " + strings.Join(progress.UnmatchedPeers, ", ") + ", so one may be of another cluster. " +
			"Empty the data directory that has a copied store; if none has, delete the file UNCONFIRMED in this one"
	}
	if progress.IsStoreUnconfirmed {
		return ": it waits for its peers, to compare its store of an earlier release with theirs. If none of them has data, delete the file UNCONFIRMED in its data directory"
	}
	formatSeconds := func(seconds float64) time.Duration { return time.Duration(max(seconds, 1)) * time.Second }
	text := fmt.Sprintf(": %v behind", formatSeconds(progress.LagS))
	roundUpToMiB := func(byteCount uint64) uint64 { return (byteCount + 1<<20 - 1) >> 20 }
	if progress.MissingBytes > 0 {
		return fmt.Sprintf(": it needs %d MiB more disk space for a snapshot of %d MiB", roundUpToMiB(progress.MissingBytes), roundUpToMiB(progress.SnapshotBytes))
	}
	if progress.SnapshotBytes > 0 {
		text = fmt.Sprintf(": copied %d%% of a snapshot of %d MiB", 100*progress.CopiedBytes/progress.SnapshotBytes, roundUpToMiB(progress.SnapshotBytes))
	}
	if progress.RemainingS > 0 {
		text += fmt.Sprintf(", about %v left", formatSeconds(progress.RemainingS))
	}
	return text
}

// describeRepair advises a rebuild of quarantined only while a majority of its
// group is known to have lost no write, which is the limit of the fault model, and diagnoseShards does not advise against it.
func describeRepair(cluster *adminv1.ClusterStatus, quarantined *adminv1.Member) string {
	var incomplete []string
	var mismatches []*adminv1.ShardMismatch
	for _, member := range cluster.Members {
		status := member.Status
		mismatches = append(mismatches, status.GetShardMismatches()...)
		if member.Group == quarantined.Group && member != quarantined && (!status.GetVoting() || status.Rebuilding) {
			incomplete = append(incomplete, member.Name)
		}
	}
	cause := fmt.Sprintf("a majority contradicts its copy of shard %d", quarantined.Status.Quarantine.Shard)
	if quarantine := quarantined.Status.Quarantine; quarantine.InEffects {
		cause = fmt.Sprintf("a majority contradicts its %s", describeData(quarantine))
	}
	if len(incomplete) >= len(cluster.Regions)/2 {
		return fmt.Sprintf("%s. Replace its data directory only if %d other replicas of group %d have kept their disks; that is not confirmed for %s",
			cause, len(cluster.Regions)/2+1, quarantined.Group, strings.Join(incomplete, ", "))
	}
	for _, mismatch := range mismatches {
		if !mismatch.HasMajority && slices.Contains(mismatch.Replicas, quarantined.Name) {
			return fmt.Sprintf("%s. Keep its data directory until the other replicas have compared %s again", cause, describeData(mismatch))
		}
	}
	return cause + ". Stop it, move its data directory away and start it"
}

func describeData(mismatch *adminv1.ShardMismatch) string {
	if mismatch.InEffects {
		return fmt.Sprintf("execution near slot %d", mismatch.Slot)
	}
	return fmt.Sprintf("shard %d", mismatch.Shard)
}

// diagnoseShards returns one finding for each mismatch, which all replicas of its group report.
func diagnoseShards(cluster *adminv1.ClusterStatus) (findings []*adminv1.Finding) {
	for _, member := range cluster.Members {
		for _, mismatch := range member.Status.GetShardMismatches() {
			problem := fmt.Sprintf("%s of group %d is corrupt: the checksum on %s is not that of a majority of the replicas",
				describeData(mismatch), member.Group, strings.Join(mismatch.Replicas, ", "))
			if !mismatch.HasMajority {
				problem = fmt.Sprintf("%s of group %d differs among %s, and no majority shows which is correct: rebuild none of them, and start any replica that is down",
					describeData(mismatch), member.Group, strings.Join(mismatch.Replicas, ", "))
			}
			if !slices.ContainsFunc(findings, func(finding *adminv1.Finding) bool { return finding.Text == problem }) {
				findings = append(findings, newFault(listReplicas(cluster, member.Group, matchAnyStatus), "%s", problem))
			}
		}
	}
	return findings
}

// maxScrubTimeoutCount is the number of consecutive timeouts that pauses can explain.
const maxScrubTimeoutCount = 2

func diagnoseScrubTimeouts(cluster *adminv1.ClusterStatus) (findings []*adminv1.Finding) {
	for _, member := range cluster.Members {
		if count := member.Status.GetScrubTimeoutCount(); count > maxScrubTimeoutCount {
			findings = append(findings, newFault([]string{member.Name},
				"node %s is not compared with its group: its last %d scrub rounds timed out. Check its disk", member.Name, count))
		}
	}
	return findings
}
