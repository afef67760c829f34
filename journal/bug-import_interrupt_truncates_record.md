# Ctrl-C on an import from a pipe stored a truncated value

**Found by** an independent, model-run test of import.

**Symptom.** SIGINT to the process group ended the producer within the row `balance,1234`. In 1 to 8% of the trials, `import` stored `12` and exited 0.

**Cause.** The end of the input could arrive before the signal had canceled the context. `put --file` and `txn --file` had the same race.

**Fix.** At the end of any input but a regular file, the command sends itself SIGWINCH. Lower signal numbers are dequeued first, so when that
arrives, a pending SIGINT or SIGTERM has left the kernel. Its thread may still be preempted in the handler, as is the likely cause of 1 failure in
about 6,000 trials, so the command then waits 50 ms. That wait is the cost. With it, 0 of 10,000 trials failed on two loaded cores.

A longer preemption at that point still loses the race. A producer that fails without a signal to the command also looks like the end of the
input. Refusing a last CSV row without a line end would cover both for `import`, but would break pipes from valid files.

**Test.** `TestInputFailsIfASignalPrecedesItsEnd` in `cmd/forestamp`.
