# Ctrl-C on an import from a pipe stored a truncated value

**Found by** an independent, model-run test of import.

**Symptom.** SIGINT to the process group ended the producer within the row `balance,1234`. In 1 to 8% of the trials, `import` stored `12` and exited 0.

**Cause.** The end of the input could arrive before the signal had canceled the context. `put --file` and `txn --file` had the same race.

**Fix.** At the end of any input but a regular file, the command sends itself SIGWINCH. Lower signal numbers are dequeued first, so when that
arrives, a pending SIGINT or SIGTERM has left the kernel. Its thread may still be preempted in the handler, as is the likely cause of 1 failure in
about 6,000 trials, so the command then waits 50 ms. That wait is the cost. With it, 0 of 10,000 trials failed on two loaded cores.

A longer preemption at that point still loses the race for `put --file` and `txn --file`, whose input has no terminator.

**A producer that fails without a signal to the command** gives the same bytes within `balance,1234` as one that ends normally with `balance,12`. At first that stayed valid, because the
command had always taken a last row without a line end. A wrong balance with exit code 0 is worse than that break, so such a row of CSV is now an error unless the input is a
regular file or gzip. That also closes the race for `import`. JSON and gzip that end within a record were errors already. A failure between two rows cannot be detected, so the manual advises `pipefail`.

**Tests.** `TestInputFailsIfASignalPrecedesItsEnd` in `cmd/forestamp`, `importer.TestPipeThatEndsWithinARowOfCSVIsRefused`.
