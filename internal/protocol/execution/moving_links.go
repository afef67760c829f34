package execution

import (
	"slices"

	"github.com/forestamp/forestamp/internal/txn"
)

// linkRole is what a task does in one partition. Every link orders the task's effects, but only an ownerLink orders reports.
// A move thus adds no network hop in series to the chain of a hot partition. journal/bugs/moving_hot_chain.md has the figures.
type linkRole uint8

const (
	ownerLink linkRole = iota
	// A mirrorLink is in a partition of which the group is the mirror. The task's report depends on no key there, and that of the
	// owner already waits for every earlier conflicting attempt. So the report leaves once the task's other links are
	// granted, and an evaluator learns neither the link's predecessors nor the states of its keys.
	mirrorLink
	// A copySourceLink is any link of a copy in its source. It changes no user's key and has no client, so an evaluator
	// derives the reports of the attempts behind it without it.
	copySourceLink
)

// isCopy reports whether t is a transfer between two groups.
func (t *task) isCopy() bool { return t.program.IsTransfer() && len(t.program.Groups) > 1 }

// isOneWaySource reports whether t only supplies the values of a copy. Its record keeps that report for the destination.
func (t *task) isOneWaySource() bool { return t.program.Participant > 0 && t.program.IsOneWayCopy() }

// setLinkRoles follows the creation of the keys and links of a task whose program has Mirroring.
func (t *task) setLinkRoles() {
	if t.isOneWaySource() { // It has no effect with any report of the destination, so it awaits none.
		t.reports[0], t.missingCount = txn.ExcludedReport, 0
	}
	for i := range t.links {
		if link := &t.links[i]; t.program.IsMirrorOf(link.hash) {
			link.role = mirrorLink
		} else if t.isCopy() {
			link.role = copySourceLink
		}
	}
	for i := range t.keys {
		if link := &t.links[t.keys[i].link]; link.role == mirrorLink && !t.keys[i].isInstalled { // A system row may have the same hash.
			link.role = ownerLink
		}
	}
	t.mayReportEarly = slices.ContainsFunc(t.links, func(link queueLink) bool { return link.role == mirrorLink })
}

// mirrorsPartitionOf reports whether t has a mirrorLink where successor has an ownerLink, as at the end of a move. An evaluator
// lacks the states that t leaves there, so successor can be shared only once t is resolved.
func (t *task) mirrorsPartitionOf(successor *task) bool {
	return t.program.Mirroring != nil && slices.ContainsFunc(t.links, func(link queueLink) bool {
		return link.role == mirrorLink && slices.ContainsFunc(successor.links, func(other queueLink) bool { return other.hash == link.hash && other.role == ownerLink })
	})
}

// waitsOnlyForMirrorLinks reports whether t is blocked, and nothing else keeps it from running.
func (t *task) waitsOnlyForMirrorLinks() bool {
	var blockedCount int32
	for i := range t.links {
		if link := &t.links[i]; link.role == mirrorLink && !link.granted {
			blockedCount++
		}
	}
	return blockedCount > 0 && blockedCount == t.waitCount
}

// emitEarlyReports sends the reports of the tasks in mirrorReady. One that needs a scan, a further load or the throttle
// waits until all its links are granted.
func (e *Executor) emitEarlyReports() {
	for _, h := range e.mirrorReady {
		t := h.task
		if !h.isBefore(stageReported) || t.isExcluded || t.effects != nil || !t.waitsOnlyForMirrorLinks() {
			continue
		}
		if reads := t.measureReads(e.context); !reads.hasScans && reads.omittedBytes == 0 && reads.byteCount < e.accounts.getThrottledBytes() {
			e.phases.getSerialPart().evaluator.setOwnReport(t)
			t.hasReportedEarly = true
			e.sendOwnReport(t)
		}
	}
	e.mirrorReady = slices.Delete(e.mirrorReady, 0, len(e.mirrorReady))
}
