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
	// reportTime is when any node first produced a report of this group, and includedTime
	// when that was another than "excluded". Each is never until then.
	reportTime, includedTime time.Duration
}

func newAttemptPart(program *txn.Program) *attemptPart {
	part := &attemptPart{groups: slices.Clone(program.Groups), reportTime: never, includedTime: never}
	for i := range program.Keys {
		if program.IsLocal(i) {
			part.partitions = append(part.partitions, topology.HashPartition(program.Keys[i].Key))
		}
	}
	for _, scan := range program.Scans {
		if int(scan.Participant) == program.Participant {
			part.partitions = append(part.partitions, topology.HashPartition(scan.Prefix))
		}
	}
	return part
}

func (p *attemptPart) recordReport(now time.Duration, report txn.Report) {
	if p.reportTime = min(p.reportTime, now); report.GetVerdict() != txn.VerdictExcluded {
		p.includedTime = min(p.includedTime, now)
	}
}

// checkReportOrder verifies the rule from which strict serializability follows: no report
// exists before every earlier conflicting attempt has all its reports. A history shows a
// breach only if the groups' clocks also differ by more than a commit takes.
func (l *messageLedger) checkReportOrder(c *cluster) {
	type completion struct {
		time time.Duration
		ref  wire.Ref
	}
	lastWrites, lastAttempts := map[uint64]completion{}, map[uint64]completion{}
	for _, key := range slices.SortedFunc(maps.Keys(l.parts), reportKey.compare) {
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
			if earlier := conflicting[partition]; earlier.time > part.includedTime {
				c.failf("premature report: group %d reports %v at %v, but %v has all its reports only at %v", key.group, key.Ref, part.includedTime, earlier.ref, earlier.time)
			}
		}
		for _, partition := range part.partitions {
			if completed.time > lastAttempts[partition].time {
				lastAttempts[partition] = completed
			}
			if l.isWrite[key.Ref] && completed.time > lastWrites[partition].time {
				lastWrites[partition] = completed
			}
		}
	}
}
