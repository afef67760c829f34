package execution

// ListHeldSizes returns the accounts that must be 0 once every attempt is applied.
func (e *Executor) ListHeldSizes() map[string]int {
	answerSize := e.answerSize
	for _, s := range e.slots.slots {
		answerSize -= s.answerSize
	}
	return map[string]int{
		"backlog": e.backlogSize, "resolved": e.resolvedSize, "deferred": e.deferredSize, "early": e.earlySize, "answers of no slot": answerSize,
		"scans": len(e.scanner.partitions) + e.scanner.readCount, "large": e.throttle.size, "reading": e.throttle.readingBytes, "partitions": e.overlay.table.count, "deferred slots": len(e.deferred.slots),
	}
}
