package execution

// ListHeldSizes returns the accounts that must be 0 once every attempt is applied.
func (e *Executor) ListHeldSizes() map[string]int {
	answerSize := e.accounts.answerSize
	for _, s := range e.slots.slots {
		answerSize -= s.answerSize
	}
	partitionCount := 0
	for index := range e.overlay.lanes {
		partitionCount += e.overlay.lanes[index].partitions.count + e.overlay.lanes[index].entries.count
	}
	return map[string]int{
		"backlog": e.accounts.backlogSize, "resolved": e.accounts.resolvedSize, "deferred": e.accounts.deferredSize, "early": e.accounts.earlySize, "answers of no slot": answerSize,
		"scans": len(e.scanner.partitions) + e.scanner.readCount, "large": e.throttle.size, "reading": e.throttle.readingBytes, "partitions": partitionCount, "deferred slots": len(e.deferred.slots),
	}
}
