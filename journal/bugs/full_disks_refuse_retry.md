# Full disks refused the retry of a committed write until its ID expired

**Found by** an independent, model-run test of retries.

**Symptom.** A client missed the reply to an `add`, and the group then became `disk-full`. All 57 retries were `UNAVAILABLE`, and the last was `EXPIRED`, so the client never learned that it had committed.

**Cause.** Admission refused every request that adds data, before any attempt could find its stored result.

**Fix.** Such a call becomes a lookup, which returns the stored result or else the same refusal. The vote log holds a lookup until the next flush, so [their rate is limited](refused_puts_fill_disk.md).
Beyond it a call is refused at once, and a later retry gets its turn.

Looking up only the IDs from before the disks filled was rejected: a coordinator does not know that time after a restart, and a client's clock may be ahead.

**Cost.** Within that rate, the refusal of a put takes a round trip, and its outcome is unknown if the group stops meanwhile. Beside a flood of refused puts, a retry may need many calls.

**Test.** `coordinator.TestRetryOfACommittedWriteIsAnsweredWhileAGroupIsLowOnSpace`.
