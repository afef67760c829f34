# Writes with large results committed, and few were answered

**Found by** a model-run burst of large reads at a small memory budget.

**Symptom.** With `memory_budget_mib` 192, 600 writes that each returned 3 MB arrived at once, and their clients began to read 1 s later.
Most of those that committed ended with `NO_RESULT`. Read-only calls did not show it, because their expected size sets their allowance.

| Version | Answered | `NO_RESULT` |
| --- | --- | --- |
| Before | 4, 8 | 161, 130 |
| Repeated calls go first | 20, 17, 39, 27 | 130, 114, 84, 84 |
| And others with outputs wait | 77, 38 | 2, 4 |

Each figure is one run on a loaded host. The other calls were `OVERLOADED`.

**Cause.** The API drops a result that does not fit, reserves memory for it and repeats the call. That call waited behind all others for its
read allowance. It held the memory meanwhile, so their results were dropped too.

**Fix.** A repeated call goes to the front of the queue. That alone was not enough: between two of them, new calls took the reservation and
added several dropped results for each one fetched. So for 500 ms after a repeated write, calls with a `get` or `scan` get no reservation.

**Cost.** Under a lasting shortage of result memory, such calls wait longer, and are `OVERLOADED` at their timeout.

**A related mistake.** Attempts that only exceeded their allowance counted toward the six of a call, and doubled its margins. A legal request
whose values more than doubled between each two attempts thus failed without any fault, and any other had fewer retries for real ones. This
was shown only in the coordinator's test. They no longer count; the timeout bounds them.

**Tests.** `TestCallWithResultMemoryPrecedesThoseThatAwaitAReservation`, `TestLargeOutputsWaitWhileDroppedResultsAreFetchedAgain`,
`TestCallOutlastsValuesThatOutgrowEachAllowance`.
