# The longest `AttemptTimeout` stopped the Go client's monitor

**Found by** an independent, model-run reading of the clients. With `math.MaxInt64`, a stamped call got no ping or hedge until another call woke the monitor.

**Cause.** The attempt's deadline overflowed.

**Fix.** The option is capped where neither that deadline nor the socket's timeout overflows.

**Test.** `client.TestMonitorKeepsRunningWithTheLongestAttemptTimeout`.
