# Reads of a failed group caused refusals for healthy ones

**Found by** an independent, model-run test of group outages.

**Symptom.** With 20 reads of 1 MB in flight to a failed group, a coordinator refused reads of 5 KB in a healthy one until those timed out.

**Cause.** All groups share the window of large responses, and a blocked call kept its part.

**Fix.** A call leaves that window once its group or partition is blocked. A window per group would not suffice, because a call to both
groups would hold the healthy one's.

**Test.** `TestReadsOfABlockedGroupLeaveTheResponseWindow`.
