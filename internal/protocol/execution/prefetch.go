package execution

import (
	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/format/wire"
)

// A task waits some milliseconds between its stages, which then often run on another core. Without
// prefetching, each stage would wait for a chain of cache misses per task.

const (
	// prefetchGroupLength tasks take about 64 KiB.
	prefetchGroupLength = 32
	prefetchLinkCount   = 64
)

// prefetchTasks is called with each index of a pass over tasks. It prefetches a group of them at a time,
// with one loop for each level of pointers.
func prefetchTasks(tasks []*task, index int) {
	group := getPrefetchGroup(tasks, index)
	prefetchKeys(group)
	for _, t := range group {
		cpucache.PrefetchSlice(t.reports)
		cpucache.PrefetchSlice(t.program.Keys)
		cpucache.PrefetchSlice(t.program.Groups)
		cpucache.PrefetchBytes(t.body)
	}
	for _, t := range group {
		t.prefetchOverlay()
		t.prefetchData()
	}
}

// prefetchEffects is prefetchTasks for the record of resolved tasks.
func prefetchEffects(tasks []*task, index int) {
	group := getPrefetchGroup(tasks, index)
	prefetchKeys(group)
	for _, t := range group {
		cpucache.PrefetchSlice(t.reports)
		cpucache.PrefetchBytes(t.body)
	}
	for _, t := range group {
		t.prefetchData()
	}
}

// prefetchOutputs is prefetchTasks for the messages and the queues of tasks that another core has evaluated.
func prefetchOutputs(tasks []*task, outcomes []outcome, index int) {
	group := getPrefetchGroup(tasks, index)
	for i, t := range group {
		cpucache.PrefetchObject(t)
		cpucache.PrefetchBytes(outcomes[index+i].result)
	}
	for _, t := range group {
		cpucache.PrefetchSlice(t.links)
		cpucache.PrefetchSlice(t.reports)
		cpucache.PrefetchSlice(t.program.Groups)
		cpucache.PrefetchObject(t.getAnswer())
	}
	for _, t := range group {
		if len(t.reports) > 1 && t.stage == stageQueued {
			cpucache.PrefetchBytes(t.reports[t.program.Participant])
		}
		for i := range t.links {
			if link := &t.links[i]; link.partition != nil {
				cpucache.PrefetchObject(&link.partition.head)
				if link.next != nil {
					cpucache.PrefetchObject(link.next)
				}
			}
		}
	}
}

// prefetchTargets is prefetchTasks for the receivers of a read.
func prefetchTargets(targets []loadTarget, index int) {
	group := getPrefetchGroup(targets, index)
	for _, target := range group {
		if cpucache.PrefetchObject(&target.task.waitCount); target.key != nil {
			cpucache.PrefetchObject(&target.key.own)
		}
	}
	for _, target := range group {
		if target.key != nil && target.key.entry != nil {
			cpucache.PrefetchObject(target.key.entry)
		}
	}
}

// getPrefetchGroup returns the group of elements that begins at index, or nil.
func getPrefetchGroup[T any](elements []T, index int) []T {
	if index%prefetchGroupLength != 0 {
		return nil
	}
	return elements[index:min(index+prefetchGroupLength, len(elements))]
}

func (t *task) prefetchData() {
	for i := range t.keys {
		cpucache.PrefetchBytes(t.keys[i].own.Value)
	}
	for _, report := range t.reports {
		cpucache.PrefetchBytes(report)
	}
}

// prefetchKeys prefetches the keys of the link, and at most a few others.
func (l *laneLink) prefetchKeys() {
	const maxKeyCount = 2
	cpucache.PrefetchSlice(l.keys[:min(len(l.keys), maxKeyCount)])
}

func prefetchLinkKeys(links []laneLink) {
	for i := range links {
		links[i].prefetchKeys()
	}
}

// prefetchPartitions prefetches what joinLinks needs for up to prefetchLinkCount links.
func (o *overlay) prefetchPartitions(links []laneLink) {
	for i := range links {
		o.getLane(links[i].hash).partitions.prefetchCell(links[i].hash)
		cpucache.PrefetchObject(links[i].link)
	}
	var sharedBuffer [prefetchLinkCount]*laneLink
	var soleBuffer [prefetchLinkCount]*queueLink
	shared, soleLinks := sharedBuffer[:0], soleBuffer[:0]
	for i := range links {
		switch users := o.getLane(links[i].hash).partitions.findValue(links[i].hash); {
		case users.partition != nil:
			cpucache.PrefetchObject(users.partition)
		case users.soleLink != nil:
			cpucache.PrefetchObject(users.soleLink)
			soleLinks = append(soleLinks, users.soleLink)
		default:
			continue
		}
		links[i].link.task.prefetchQueueState()
		links[i].prefetchKeys()
		shared = append(shared, &links[i])
	}
	for _, link := range soleLinks {
		link.task.prefetchQueueState()
	}
	for _, link := range shared {
		for _, key := range link.listKeys() {
			o.getLane(link.hash).entries.prefetchCell(key.hash)
		}
	}
	for _, link := range soleLinks {
		sole := newLaneLink(link.task, link)
		sole.prefetchKeys()
	}
	for _, link := range shared {
		for _, key := range link.listKeys() {
			if e := o.getLane(link.hash).entries.findValue(key.hash); e != nil {
				cpucache.PrefetchObject(e)
				cpucache.PrefetchString(key.key)
			}
		}
	}
}

// prefetchQueueState prefetches the fields that a lane reads.
func (t *task) prefetchQueueState() {
	cpucache.PrefetchObject(&t.Ref)
	cpucache.PrefetchObject(&t.keys)
	cpucache.PrefetchObject(&t.program.ReadOnly)
}

// prefetchSharedKeys prefetches what releaseLinks needs for up to prefetchLinkCount links.
func (o *overlayLane) prefetchSharedKeys(links []laneLink) {
	for i := range links {
		o.partitions.prefetchCell(links[i].hash)
	}
	var buffer [prefetchLinkCount]*laneLink
	shared := buffer[:0]
	for i := range links {
		if p := o.partitions.findValue(links[i].hash).partition; p != nil {
			cpucache.PrefetchObject(p)
			links[i].prefetchKeys()
			shared = append(shared, &links[i])
		}
	}
	for _, link := range shared {
		for _, key := range link.listKeys() {
			cpucache.PrefetchObject(key.entry)
			o.entries.prefetchCell(key.hash)
		}
	}
}

// prefetchKeys prefetches tasks with their keys and links.
func prefetchKeys(tasks []*task) {
	for _, t := range tasks {
		cpucache.PrefetchObject(t)
	}
	for _, t := range tasks {
		cpucache.PrefetchSlice(t.keys)
		cpucache.PrefetchSlice(t.links)
	}
}

// prefetchOverlay prefetches the state that t shares with other tasks.
func (t *task) prefetchOverlay() {
	for i := range t.keys {
		if key := &t.keys[i]; key.entry != nil {
			cpucache.PrefetchObject(key.entry)
			cpucache.PrefetchObject(t.links[key.link].partition)
		}
	}
}

// prefetchReportState prefetches the fields that handleReport uses.
func (t *task) prefetchReportState() {
	cpucache.PrefetchObject(&t.missingCount)
	cpucache.PrefetchObject(&t.reports)
	cpucache.PrefetchObject(&t.program.Groups)
	cpucache.PrefetchObject(&t.stub)
	cpucache.PrefetchObject(&t.shareState)
}

// prefetchReceivers prefetches what handleReport needs for the entries of a wire.Reports. Those of a
// substitute or of the evaluator are mostly for resolved slots, or for a few tasks of each slot.
func (e *Executor) prefetchReceivers(data []byte) {
	var report wire.Report
	var buffer [prefetchGroupLength]*task
	group := buffer[:0]
	for reader := wire.NewReader(data); reader.ReadReport(&report) && report.Slot <= e.delivered; {
		s := e.slots.findSlot(report.Slot)
		if s == nil || s.memory == nil || s.unresolvedCount == 0 {
			continue
		}
		if index, found := s.findIndex(report.ID); found && s.tasks[index] != nil {
			s.tasks[index].prefetchReportState()
			if group = append(group, s.tasks[index]); len(group) == len(buffer) {
				prefetchParticipants(group)
				group = group[:0]
			}
		}
	}
	prefetchParticipants(group)
}

func prefetchParticipants(tasks []*task) {
	for _, t := range tasks {
		cpucache.PrefetchSlice(t.program.Groups)
		cpucache.PrefetchSlice(t.reports)
	}
}
