# Ctrl-C on an import from a pipe stored a truncated value

**Found by** an independent, model-run test of import.

**Symptom.** SIGINT to the process group ended the producer within the row `balance,1234`. In 1 to 8% of the trials, `import` stored `12` and exited 0.

**Cause.** The end of the input could arrive before the signal had canceled the context. `put --file` and `txn --file` had the same race.

**Fix.** At the end of any input but a regular file, the command sends itself SIGWINCH. Lower signal numbers are dequeued first, so when that
arrives, a pending SIGINT or SIGTERM has left the kernel. Its thread may still be preempted in the handler, as is the likely cause of 1 failure in
about 6,000 trials, so the command then waits 50 ms. That wait is the cost. With it, 0 of 10,000 trials failed on two loaded cores.

A longer preemption at that point still loses the race.

**A producer that fails without a signal to the command** cannot be detected. One that is killed within `balance,1234` and one that ends normally with `balance,12` give the
command the same bytes and the same end of file, and only their parent receives the exit status. Refusing a last row without a line end would break valid input:
the command's tests have piped such a row since an earlier release. Refusing it only at a multiple of 4,096 bytes, where buffered producers end, would fail valid input at random.
The import stores the input that it received, as documented, and a repeated one overwrites the row, so the manual advises `pipefail`. JSON and gzip that end within a record are errors.

**Test.** `TestInputFailsIfASignalPrecedesItsEnd` in `cmd/forestamp`.
