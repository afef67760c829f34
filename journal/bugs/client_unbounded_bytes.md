# The Go client bounded its calls, but not their bytes

**Found by** a model-run [audit of the promises](../promise-audit.md).

**Symptom.** A client took 6.1 GiB in an overload with values of 100 KB.

**Cause.** It keeps a copy of each unfinished transaction, and `MaxInFlight` counts only calls.

**Fix.** `MaxInFlightBytes`, 256 MiB by default, refuses further calls as `CodeOverloaded`. A refused call drops its copy at once. The
overload itself was not repeated.

**Test.** `TestMaxInFlightBytesRefusesAtOnce`.
