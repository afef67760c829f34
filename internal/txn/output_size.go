package txn

// ExceedsOutputBytes reports whether the gets and scans of program return more than maxBytes. It stops at that
// size, and overwrites the outcome of the last Run. It may report true for an attempt that fails.
func (e *Evaluation) ExceedsOutputBytes(program *Program, reports []Report, local []KeyState, maxBytes int) bool {
	limited := *program
	limited.outputBudget, e.outputCost = min(program.outputBudget, maxBytes), 0
	e.Run(&limited, reports, local)
	return e.outputCost > maxBytes
}
