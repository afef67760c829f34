# A crashing node hung if its standard error was a full pipe

**Found by** a model, as the remainder of [the fix for log records](../process-limits.md).

**Symptom.** The process neither served nor exited, so its supervisor did not restart it.

**Cause.** The runtime writes a stack trace directly to descriptor 2, after it has stopped all goroutines.

**Fix.** If descriptor 2 is a pipe, the process opens it again through `/proc` without blocking. Unlike a flag on the inherited descriptor, that affects no other writer. Log records keep the blocking one.

A socket, such as journald's, and a pipe of another user cannot be opened again. For those, a thread outside the scheduler ends the process once no goroutine has run for 5 s
while descriptor 2 is full. It counts its own wake-ups, so a pause of the process does not trigger it.
It blocks all signals. The first version did not, and its test hung in 3 runs under load. A SIGABRT aimed at the watchdog's thread then hung 10 of 10 nodes, and now none.

**Rejected.** A flag on the inherited descriptor would split the records of its other writers. A kernel timer that sends SIGKILL would also end a paused node,
and a process that relays the trace is killed with its service or container.

**Cost.** The part of a trace that does not fit is lost unless its reader keeps up; a pipe holds 64 KiB by default. The watchdog takes one thread and four wake-ups per second.
The runtime prints the first line of a fatal error, unlike a panic, before it stops the goroutines. On a full socket those then run until the next garbage collection.

**Tests.** `TestCrashingServerExitsWithFullLogPipe` and `TestCrashingServerExitsWithFullLogSocket` in `cmd/forestamp`.
