# A crashing node hung if its standard error was a full pipe

**Found by** a model, as the remainder of [the fix for log records](../process-limits.md).

**Symptom.** The process neither served nor exited, so its supervisor did not restart it.

**Cause.** The runtime writes a stack trace directly to descriptor 2, after it has stopped all goroutines.

**Fix.** If descriptor 2 is a pipe, the process opens it again through `/proc` without blocking. Unlike a flag on the inherited descriptor, that affects no other writer. Log records keep the blocking one.

**Cost.** The part of a trace that does not fit the pipe, 64 KiB by default, is lost unless its reader keeps up. A socket, such as journald's, cannot be opened again, and still blocks when it is full.
A model-run test of the fix showed the same for a pipe that belongs to another user. Both are open: a flag on the inherited descriptor would also split the records of its other writers.

**Test.** `TestCrashingServerExitsWithFullLogPipe` in `cmd/forestamp`.
