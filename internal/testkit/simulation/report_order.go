package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// attemptPart is one group's part in an attempt of several groups.
type attemptPart struct {
	groups     []uint16
	partitions []uint64 // In this group.
	// mirrored holds those of which the group is only the mirror. Its report need not wait for them, because the owner's does.
	mirrored []uint64
	// isCopySource marks the part of a transfer that only reads. No client sees it, so no report need wait for it.
	isCopySource, isTransfer bool
	// reportTime is when any node first produced a report of this group, includedTime when that was
	// another than "excluded", and evaluatedTime when it was "evaluated". Each is never until then.
	reportTime, includedTime, evaluatedTime time.Duration
}

func newAttemptPart(program *txn.Program) *attemptPart {
	part := &attemptPart{groups: slices.Clone(program.Groups), reportTime: never, includedTime: never, evaluatedTime: never}
	for i := range program.Keys {
		if program.IsLocal(i) {
			part.partitions = append(part.partitions, program.Keys[i].GetPartition())
		}
	}
	for _, scan := range program.Scans {
		if int(scan.Participant) == program.Participant {
			part.partitions = append(part.partitions, topology.HashPartition(scan.Prefix))
		}
	}
	for i := 0; program.Mirroring != nil && i < len(program.Mirroring.Partitions); i++ {
		part.partitions = append(part.partitions, program.Mirroring.Partitions[i].Hash)
	}
	for _, partition := range part.partitions {
		if program.Mirroring != nil && program.IsMirrorOf(partition) {
			part.mirrored = append(part.mirrored, partition)
		}
	}
	part.isTransfer = program.IsTransfer()
	part.isCopySource = part.isTransfer && len(part.mirrored) == 0
	return part
}

func (p *attemptPart) recordReport(now time.Duration, report txn.Report) {
	if p.reportTime = min(p.reportTime, now); report.GetVerdict() != txn.VerdictExcluded {
		p.includedTime = min(p.includedTime, now)
	}
	if report.GetVerdict() == txn.VerdictEvaluated {
		p.evaluatedTime = min(p.evaluatedTime, now)
	}
}

// completion is the first instant at which all reports of an attempt exist.
type completion struct {
	time time.Duration
	ref  wire.Ref
}

// recordCompletion keeps the later of completed and latest[key].
func recordCompletion[K comparable](latest map[K]completion, key K, completed completion) {
	if completed.time > latest[key].time {
		latest[key] = completed
	}
}

// checkReportOrder verifies the rule from which strict serializability follows: no report of an owner
// exists before every earlier conflicting attempt has all its reports. A history shows a
// breach only if the groups' clocks also differ by more than a commit takes.
func (l *messageLedger) checkReportOrder(c *cluster) {
	type queue struct {
		group     int
		partition uint64
	}
	lastWrites, lastAttempts := map[queue]completion{}, map[queue]completion{}
	keys := slices.SortedFunc(maps.Keys(l.parts), reportKey.compare)
	for _, key := range keys {
		part := l.parts[key]
		if part.includedTime == never {
			continue
		}
		completed, conflicting := completion{ref: key.Ref}, lastWrites
		for _, group := range part.groups {
			completed.time = max(completed.time, l.parts[reportKey{key.Ref, int(group)}].reportTime)
		}
		if l.isWrite[key.Ref] {
			conflicting = lastAttempts
		}
		for _, partition := range part.partitions {
			if earlier := conflicting[queue{key.group, partition}]; earlier.time > part.includedTime && !slices.Contains(part.mirrored, partition) {
				c.failf("premature report: group %d reports %v at %v, but %v has all its reports only at %v", key.group, key.Ref, part.includedTime, earlier.ref, earlier.time)
			}
		}
		if part.isCopySource {
			continue
		}
		for _, hash := range part.partitions {
			partition := queue{key.group, hash}
			recordCompletion(lastAttempts, partition, completed)
			if l.isWrite[key.Ref] {
				recordCompletion(lastWrites, partition, completed)
			}
		}
	}
	l.checkCompletionOrder(c, keys)
}

// checkCompletionOrder verifies what that rule must achieve, whichever groups own or mirror a partition: conflicting attempts
// that are evaluated complete in their serial order. Transfers are exempt, because no client sees them. keys is ascending.
func (l *messageLedger) checkCompletionOrder(c *cluster, keys []reportKey) {
	lastWrites, lastAttempts := map[uint64]completion{}, map[uint64]completion{}
	for _, key := range keys {
		home := l.parts[key]
		if int(home.groups[0]) != key.group || home.isTransfer || home.evaluatedTime == never {
			continue
		}
		completed, conflicting := completion{ref: key.Ref}, lastWrites
		var evaluatedTime time.Duration
		var partitions []uint64
		for _, group := range home.groups {
			part := l.parts[reportKey{key.Ref, int(group)}]
			completed.time, evaluatedTime = max(completed.time, part.reportTime), max(evaluatedTime, part.evaluatedTime)
			partitions = append(partitions, part.partitions...)
		}
		if evaluatedTime == never {
			continue
		}
		if l.isWrite[key.Ref] {
			conflicting = lastAttempts
		}
		for _, hash := range partitions {
			if earlier := conflicting[hash]; earlier.time > evaluatedTime {
				c.failf("premature report: %v has all its reports at %v, but %v only at %v", key.Ref, evaluatedTime, earlier.ref, earlier.time)
			}
		}
		for _, hash := range partitions {
			recordCompletion(lastAttempts, hash, completed)
			if l.isWrite[key.Ref] {
				recordCompletion(lastWrites, hash, completed)
			}
		}
	}
}
