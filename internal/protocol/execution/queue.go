package execution

// queueLink is the position of a task in the queue of one partition. The queue is
// a fair reader-writer lock: it is granted to the head, or to all read-only tasks
// ahead of the first other one. Reads do not conflict with each other, but a write
// waits until every earlier read is resolved.
type queueLink struct {
	hash           uint64
	partition      *partition // Nil while the task is its only user.
	task           *task
	previous, next *queueLink
	lastWrite      taskHandle // The partition's lastWrite from before this link.

	firstKey int32 // Index of task.keys, or their count if none is in the partition.

	readOnly, granted bool
	role              linkRole
}

// pushLink appends link to the queue.
func (p *partition) pushLink(link *queueLink) {
	link.previous, link.lastWrite, link.readOnly = p.tail, p.lastWrite, link.readOnly || link.task.program.ReadOnly
	if p.tail == nil {
		p.head, link.granted = link, true
	} else {
		p.tail.next, link.granted = link, link.readOnly && p.tail.readOnly && p.tail.granted
	}
	if !link.readOnly && link.role != copySourceLink {
		p.lastWrite = link.task.getHandle()
	}
	p.tail = link
	p.queueLength++
}

// moveLink gives the position of source in its queue to target, which is a link of owner.
func (o *overlay) moveLink(source, target *queueLink, owner *task) {
	firstKey := target.firstKey
	*target = *source
	target.task, target.firstKey = owner, firstKey
	p := target.partition
	if p == nil {
		o.getLane(target.hash).partitions.getOrCreateValue(target.hash).soleLink = target
		return
	}
	if target.previous == nil {
		p.head = target
	} else {
		target.previous.next = target
	}
	if target.next == nil {
		p.tail = target
	} else {
		target.next.previous = target
	}
}

// removeLink removes a granted link, and grants the queue to those that follow.
func (e *Executor) removeLink(link *queueLink) {
	p := link.partition
	if p == nil {
		return
	}
	if link.previous == nil {
		p.head = link.next
	} else {
		link.previous.next = link.next
	}
	if link.next == nil {
		p.tail = link.previous
	} else {
		link.next.previous = link.previous
	}
	p.queueLength--
	for next := p.head; next != nil && !next.granted && (next == p.head || next.readOnly && p.head.readOnly); next = next.next {
		if next.granted = true; next.task.isDeferred && next.task.stub != nil { // isDeferred shares a cache line with waitCount.
			e.markStubChanged(next.task)
		} else {
			e.decrementWaitCount(next.task)
		}
	}
}

// appendBlockers appends the unresolved tasks that link directly waits for: the
// last write and, if link is a write, the reads since then. It omits each copySourceLink.
func (link *queueLink) appendBlockers(blockers []*task) []*task {
	if link.lastWrite.isBefore(stageResolved) {
		blockers = append(blockers, link.lastWrite.task)
	}
	for ahead := link.previous; !link.readOnly && ahead != nil && (ahead.readOnly || ahead.role == copySourceLink); ahead = ahead.previous {
		if ahead.role != copySourceLink {
			blockers = append(blockers, ahead.task)
		}
	}
	return blockers
}
