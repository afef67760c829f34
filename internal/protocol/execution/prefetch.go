package execution

import (
	"unsafe"

	"github.com/forestamp/forestamp/internal/cpucache"
)

// A task waits some milliseconds between its stages, which then often run on another core. Without
// prefetching, each stage would wait for a chain of cache misses per task.

const (
	// prefetchGroupLength tasks take about 64 KiB.
	prefetchGroupLength = 32
	prefetchLinkCount   = 64
	// The lookups of a few reports in a slot with more attempts read too little of its lists to prefetch them whole.
	maxPrefetchedSlotLength = 128
)

// prefetchTasks is called with each index of a pass over tasks. It prefetches a group of them at a time,
// with one loop for each level of pointers.
func (e *Executor) prefetchTasks(tasks []*task, index int) {
	group := getPrefetchGroup(tasks, index)
	prefetchKeys(group)
	for _, t := range group {
		cpucache.PrefetchSlice(t.program.Keys)
		if t.prefetchParticipants(); t.missingCount == 0 {
			cpucache.PrefetchBytes(t.body)
		}
	}
	for _, t := range group {
		if t.prefetchOverlay(); t.missingCount == 0 {
			t.prefetchData()
			e.prefetchResolution(t)
		}
	}
}

// prefetchResolution prefetches what the resolution of t writes outside the task and its partitions.
func (e *Executor) prefetchResolution(t *task) {
	cpucache.PrefetchObject(t.getAnswer())
	for i, writes := 0, &e.localReads.lastWrites; i < len(t.links) && writes.cells != nil; i++ {
		cpucache.PrefetchObject(&writes.cells[t.links[i].hash>>writes.shift])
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
func (e *Executor) prefetchOutputs(tasks []*task, outcomes []outcome, index int) {
	group := getPrefetchGroup(tasks, index)
	for i, t := range group {
		cpucache.PrefetchObject(t)
		cpucache.PrefetchBytes(outcomes[index+i].result)
	}
	for _, t := range group {
		cpucache.PrefetchSlice(t.links)
		cpucache.PrefetchSlice(t.reports)
		cpucache.PrefetchSlice(t.program.Groups)
	}
	for _, t := range group {
		if e.prefetchResolution(t); len(t.reports) > 1 && t.stage == stageQueued {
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
		if cpucache.PrefetchPrefix(target.task, unsafe.Offsetof(target.task.links)); target.key != nil {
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
		prefetchHead(links[i].link.task)
		links[i].prefetchKeys()
		shared = append(shared, &links[i])
	}
	for _, link := range soleLinks {
		prefetchHead(link.task)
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

// prefetchHead prefetches the fields of t, which may be nil, up to program.ReadOnly. It takes the address of none, because the
// compiler's check of t for nil would wait for the very cache miss.
func prefetchHead(t *task) {
	cpucache.PrefetchPrefix(t, unsafe.Offsetof(t.program)+unsafe.Offsetof(t.program.ReadOnly)+1)
}

// prefetchTasksBefore is called with each index of a search of s. It prefetches the queue positions and the reports of a group of tasks at a time.
func (s *slotState) prefetchTasksBefore(limit stage, start int) {
	group := getPrefetchGroup(s.tasks, start)
	for i, t := range group {
		if s.stages[start+i] < limit {
			prefetchHead(t)
		}
	}
	for i, t := range group {
		if t != nil && s.stages[start+i] < limit {
			cpucache.PrefetchSlice(t.links)
			t.prefetchParticipants()
		}
	}
}

func (t *task) prefetchParticipants() {
	cpucache.PrefetchSlice(t.program.Groups)
	cpucache.PrefetchSlice(t.reports)
}
