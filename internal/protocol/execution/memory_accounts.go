package execution

import "github.com/forestamp/forestamp/internal/protocol"

// memoryAccounts charges the role's memory to its shares of protocol.Parameters.QueueBytes.
type memoryAccounts struct {
	context  *protocol.Context
	throttle *throttle

	// The memory of messages for undelivered slots, of all tasks that are not applied, of
	// the resolved ones among those, of the deferred ones that are not large, and of the answers.
	earlySize, backlogSize, resolvedSize, deferredSize, answerSize int
}

// getMaxBacklogSize bounds the memory of the tasks that are not applied, apart from the large ones.
// It includes the part of their share that those do not use.
func (m *memoryAccounts) getMaxBacklogSize() int {
	return m.context.GetQueueBytes(protocol.BacklogShare) + max(m.context.GetQueueBytes(protocol.LargeReadShare)-m.throttle.size, 0)
}

// hasCapacity reports whether another slot may be queued. The oldest unresolved slot of
// the cluster never waits for a later one, so a full backlog cannot deadlock with another
// group's. Deferred tasks may fill it for as long as a group is down, so the others have a
// reserve beyond it.
func (m *memoryAccounts) hasCapacity() bool { return m.getFreeBacklogSize() > 0 }

func (m *memoryAccounts) getFreeBacklogSize() int {
	limit := m.getMaxBacklogSize()
	return min(max(limit, m.deferredSize+limit/4), limit*3/2) - m.getSmallBacklogSize()
}

func (m *memoryAccounts) getSmallBacklogSize() int { return m.backlogSize - m.throttle.size }

func (m *memoryAccounts) addBacklog(t *task, size int) {
	t.size += size
	if m.backlogSize += size; t.isLarge {
		m.throttle.size += size
	} else if t.isDeferred {
		m.deferredSize += size
	}
}

// getMaxResolvedSize is the memory of resolved tasks from which a full backlog defers the rest.
func (m *memoryAccounts) getMaxResolvedSize() int { return m.getMaxBacklogSize() / 4 }

// isFull reports whether a slot, a large task or a large result may be waiting for memory.
func (m *memoryAccounts) isFull() bool {
	return !m.hasCapacity() || m.throttle.isThrottleFull() || m.isOutputFull()
}

func (m *memoryAccounts) markDeferred(t *task) {
	if t.isDeferred = true; !t.isLarge {
		m.deferredSize += t.size
	}
}

// isOutputFull reports whether the tasks exceed their shares, and the store's writes can free a part of that.
func (m *memoryAccounts) isOutputFull() bool {
	return m.backlogSize > m.getTaskShareBytes() && m.resolvedSize > m.getMaxResolvedSize()
}

func (m *memoryAccounts) getTaskShareBytes() int {
	return m.context.GetQueueBytes(protocol.BacklogShare + protocol.LargeReadShare)
}

// hasEarlyRoom reports whether a message may wait for its slot. A dropped one is pulled later.
func (m *memoryAccounts) hasEarlyRoom() bool {
	return m.earlySize <= m.context.GetQueueBytes(protocol.EarlyReportShare)
}

// addAnswerSize charges a report or result, which outlives its task.
func (m *memoryAccounts) addAnswerSize(t *task, size int) {
	if m.addBacklog(t, size); !t.isDeferred {
		t.slot.answerSize += answerMemoryBytes + size
		m.answerSize += answerMemoryBytes + size
	}
}
