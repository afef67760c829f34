# A group's outage beyond the retention expired the token of a connected consumer

**Found by** a model-run reading of the code.

**Symptom.** On real processes with a retention of 10 s, one of two groups was down for 35 s. A consumer that took 30 ms per transaction then got 724 of 1,105 and 548 of 1,117 in two runs, and `TOKEN_EXPIRED`.

**Cause.** The whole feed waits for the group. The others kept their records meanwhile, but only because that group needed them. Once it had caught up, they deleted all that exceeded the retention, read or not.

**Fix.** When `records_needed_after` trails by 15 s, or by half of the retention, the slot from which ages are measured stops there. After the outage it advances at 1.25 times real time until it has caught up, and from version 6 it is stored.
The same consumer then got every transaction in both of two runs.

| Option | Outcome |
| --- | --- |
| A reader pins records, as a catch-up does | Rejected: any client with read access could fill the disks and extend the erasure bound. |
| Count a record's age from when the other groups release it | Rejected: a consumer that trails at the start of the outage needs records that were released before. |
| Advance the slot by applied slots, as ages do | Rejected: those of the group that was down jump by the whole outage. |
| No size limit meanwhile | Rejected: a group cannot tell its own outage from a shutdown of the cluster, after which it would keep weeks of records. |

**Cost.** For four times the length of an outage, or of a node's own downtime, the records may take twice their budget plus the bytes of the outage. They still yield below 10% of free space, and at a quarter of the erasure bound, so that bound is unchanged.
A token thus expires after an outage of over 7 days by default, or if the group that was down writes over two budgets before the consumer has read the others' backlog.

**Tests.** `storage.TestRecordsOutlastAnOutageUntilTheFeedHasReadThem`, `storage.TestOutageKeepsNoRecordBeyondAQuarterOfTheErasureBound`.
