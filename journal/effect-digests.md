# Digests of effects

**Problem.** A value that [differs on one replica](bugs/differing_value_is_served.md) was served, and spread by trades, until the scrubber reached its row: 3 days per TB.
The scrubber then rarely blamed anyone. To keep copies from outvoting a correct replica, it distrusted every replica that had caught up or used another region's report,
and that replica's whole region, until every group had had an undisturbed pass. After one rolling restart of a large cluster, that is never.

**Choice.** Execution sums a hash of each write attempt per 64 slots, and replicas exchange the sums every 100 ms. A sum does not depend on the order of its attempts,
so parallel lanes can add to it. The hash covers fields and not a record's bytes, so releases with different encodings agree.

## Who may be blamed

Detecting a difference is easy. The hard part is not to stop the only correct replica, because errors travel in records and reports.

| rule | why |
| --- | --- |
| Only the first difference decides. Later digests are held back until it is decided. | After an undecided one, any majority may consist of copies. |
| A window with a copied attempt is no witness, but can be contradicted. | It repeats its source. |
| A witness that used the same reports as the accused counts. | Only their stores or processors can then differ. |
| Any other witness counts only if its region **balances** for 8 windows: the sum of the reports that its nodes used equals that of those they sent. | The region then used no error from outside, whatever the route of each report. |
| A replica that knows of an undecided difference cannot be accused either. | See the wrong guesses. |
| A difference that has no majority after 2 s is a durable dispute. An earlier restart makes it one too. | The scrubber and later digests then count no replica for later writes. |

Options for reports from other regions:

- **Mark each such report until the local one confirms it,** as before. That needs a map of reports, and does not cover the next hop: a third group uses only local reports, of a node that is now wrong.
- **Pass the mark on with reports.** A large cluster has a slow node in every region, so every digest would be marked.
- **Blame only with equal reports.** That never stops the other groups of the wrong replica's region. With hot accounts it can miss the origin too, whose error returns to it within one window.
- **The balance** costs two more sums and one message to each node of the region, and no state per report. Its price: a region with a node down is a witness only under the rule of equal reports.

## Wrong guesses

- I first let a replica mark its digests as dependent while it knew of an undecided difference. Every correct replica does for about 0.2 s, which would have broken the balance of
  all regions just when the other groups need it. The digests are now delayed instead.
- I expected the witnesses' caution to suffice. Seeds with an altered value stopped a correct replica in at least 4 of 1,000: the wrong replica and its copy had restarted and
  forgotten the first difference, while the correct one still knew it. Its own digests now say so.
- That still left [crashes of all who knew](bugs/crash_before_comparison_outvotes_correct_replica.md).

## The running sum

Each write batch stores the sum of all effects so far, and its part in the open window. Snapshots carry it, and each digest has its value at the start of the window.
**A witness counts only if that equals the accused's.** Any copy of an earlier wrong write changes it, so no lost digest can turn copies into a majority. Sums that differ are a dispute
whose first slot is unknown. The part in the open window lets a replica compare the window in which it starts. It adds one addition per slot and nothing per attempt: the whole detector takes 0.3 to 0.4 µs per slot on a busy host (`BenchmarkDetectorSlot`).

| Case | Rule |
| --- | --- |
| A deferred attempt | The sum omits it. Equal sums still permit blame, as in the outage of a group, where replicas defer the same attempts. Unequal ones are no dispute. |
| Stores of earlier formats stop at different slots | Each starts a sum at its own window, the **origin**, and continues that of any peer with a later one. |
| Stores agree again after a dispute, but their sums never would | A replica whose dispute is durable starts a new origin. |

The price: if the first difference is lost, the wrong replica is no longer stopped at the next use of its key, even by a majority that happens to be correct. It is reported.

| 1,000 seeds with an altered value, amid several faults per second | Without the sum | With it |
| --- | --- | --- |
| The wrong replica stops | 797 | 711 |
| Only a dispute | 198 | 288 |
| A correct replica stops | 3 | 0 |
| Nothing is reported | 2 | 1, whose sums await a group without a quorum |

## What may legitimately differ

Reads, which only two regions load; records of formats before 5; and the result inside a duplicate's report, which an earlier release may have stored.
None is hashed. A window with a deferred attempt waits until that resolves. An attempt that one participant has excluded adds to no balance, since that participant uses no report.

A wrong value that is only read shows as two different results at the coordinator. It repeats the request as a write that changes no key, which all replicas evaluate.
That needed no new message or scan. A read of 64 KiB or more has only one result, and is not compared.

## Measurements

All were model-run. The host was shared, with 8 cores for these runs.

| measure | result |
| --- | --- |
| First wrong write until the stop, simulator, 3 and 5 regions, three groups that the error reaches | 0.24 to 0.35 s |
| Hashing one group's part of a trade (`BenchmarkSumExecuted`) | 146 to 173 ns, so about 2.5 µs for three groups in five regions |
| CPU per trade without and with digests, alternating; 15 nodes, 6,000 trades/s | 712, 801, 735 µs and 734, 777, 740 µs: within the noise |
| False mismatches in 3,000 ordinary seeds, and in the logs of `faults.toml` (720,000 trades) | none |
| 2,000 seeds with an altered value amid faults | Its replica stopped in 1,653, and 334 ended with only a dispute. After crashes, 8 stopped a correct replica and 5 reported nothing. |

That run of `faults.toml` missed its check of completed trades (0.986) with 6.4 of the 8 cores busy. A second one passed, as did one without digests.

On real processes, a wrong replica that was the last to execute could stop before its digest had left, so no peer knew why. A verdict now waits 30 ms after a send.

[Confirmation of each result](result-confirmation.md) would also withhold the first wrong answers.

## What the scrubber keeps

| part | kept for |
| --- | --- |
| One first copied slot, cleared by a pass in which all agree | An unverified snapshot or a deleted `SCRUB` file. Both can repeat a value that no transaction has used, which no digest shows. Also the writes after a dispute. A pass omits stored results, so `checksum` counts no replica for one more request window; it once blamed the correct one for them. |
| The comparison of single rows, and a returning replica's stored row | Deciding a difference that was found while the third replica was down and the row has since been overwritten. |
| Settled mismatches | A replica that was down would otherwise refuse snapshots forever. |
