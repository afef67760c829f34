# `import` ignored SIGTERM while its input pipe was idle

**Found by** a model-run test of import.

**Symptom.** The first SIGTERM or Ctrl-C had no effect until more input arrived. `txn --file` and `put --file` did the same.

**Cause.** The signal cancels a context, which neither opening a FIFO nor reading a pipe observes.

**Fix.** A goroutine opens and copies the input, and the command reads from an in-memory pipe that the cancellation closes with an error. An
incomplete last record is therefore not imported. The cost is one more copy of the input.

**Test.** `TestCommandsWithAnIdleInputPipe` in `cmd/forestamp`.
