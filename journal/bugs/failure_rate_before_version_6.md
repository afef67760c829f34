# A new field of the status passed between peers before version 6

**Found by** a model-run review of the changes to peer messages. No wrong behavior was seen, since the earlier release ignores the field.

**Cause.** `failures_per_s` was added as a field for operators, but nodes also exchange their statuses.

**Fix.** It is 0 until version 6 is active.

**Cost.** Until `upgrade finalize`, `status` reports no overload from failed writes.

**Test.** `monitoring.TestStatusHasAFailureRateOnlyFromVersion6`.
