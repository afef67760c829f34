# Conditions on a long integer stopped a group

**Found by** an independent, model-run test of memory and overload.

**Symptom.** 20 requests, each with 1,024 bounds on an integer with a million leading zeros, stopped a group for 30 s.

**Cause.** Every condition parsed the value again, on the only execution thread.

**Fix.** An evaluation parses each key once. The value stays a valid integer, and its size counts against the [read
allowance](cross_group_read_burst.md).

**Test.** `TestConditionsParseALongIntegerOnce`.
