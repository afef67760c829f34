# Deterministic simulation

## Problem

The recovery rules had been checked for one attempt ID only, without bodies, log truncation, execution or a replaced process that
keeps running. Tests with real processes take seconds per schedule and do not replay. The simulator had to run the production
`node.Node` at about 0.1 s of CPU per seed and be shown to detect real bugs.

## Choices

- **Batch inputs for 3 to 25 ms in most seeds.** Slots are 2 ms, so the cost follows the number of flushes. The first profile cost
  175 ms per seed, with no hot spot (60% in `Flush`, 22% decoding frames). Fewer requests, fewer four-group clusters and longer
  batches together gave 83 ms. A fifth of the clusters of up to five nodes still flush within 0.1 ms.
- **Observe at the node.** Intervals measured there are tighter than a client's, and replies that a client loses are still checked.
- **Compare replicas continuously.** Batches end at different slots, so checksums are keyed by the last slot with a record.
  A divergence is reported when it is written, and usually before any client could see it.
- **Plant bugs through source overlays**, so that product code has no switches.

## Independent random faults were too weak

The first fault mix passed 7,000 seeds, and that meant little: it missed two of the four planted bugs.

| planted bug | failing seeds, first mix | with the additions below |
| --- | --- | --- |
| vote counted before fsync | 9 of 1,000 | 6 of 1,000 |
| report before an earlier read resolves | 0 of 1,000 | 6 of 1,000 |
| old disk trusted | 0 of 1,000 | 25 of 481 |
| duplicate check skipped | 34 of 35 | not measured again |
| recovery from 3 complete disks instead of 4 | 0 of 1,000 | 7 of 1,000 |
| adoption ignores confirms | 1 of 1,000 | 1 of 1,000 |
| rebuild ends before the store is durable | 0 of 1,000 | **0 of 1,000** |
| fast quorum of 3 | 26 of 211 | not measured again |
| "excluded" answered for a deleted record | 26 of 397 | not measured again |
| bodies not logged | 34 of 71 (stalls) | not measured again |
| evaluator derives from stale values | | 53 of 200 |

- An old disk matters only if a commit sits on a bare majority and the next quorum shares just that replica. Independent faults
  almost never compose this, so *majority rotation* does it on purpose, triggered by an acknowledgement.
- A timestamp inversion needs two groups whose cluster times differ by more than a commit takes. The cluster clock removes any
  wall clock error, so only a wrong *rate* of a whole group's oscillators gets there, with single-key writes and wide reads.
- The early end of a rebuild is still not detected. It probably needs three disk losses in a row while two replicas stay behind.

## Bugs found

None of them gave a wrong answer or lost a commit.

| found by | symptom | cause | fix |
| --- | --- | --- | --- |
| first 30 seeds | deletion permitted above the applied slot | `RecordsNeededAfter` followed the majority, not the replica | bounded by the batch's slot |
| 2 of 300 seeds | one call got two replies, another none | a local result reused the reply buffer within the same flush | replies are taken last |
| 1 of 2,000 | a group with a bare majority excluded every attempt | one replica briefly saw a median clock 4 minutes ahead, closed those slots and voted NO in them | closing needs a majority of the group within 2 s; the group follows a replica that is over 4 s ahead |
| 1 of 2,000 | an execution queue never drained | duplicates of a slow request repeated its scans | duplicates and expired attempts skip them |
| 1 of 3,000 | the same, in the other groups | the coordinator stamped again while its attempt was queued | it pulls again instead while the slot is delivered and not executed |
| 3 of 90,000 | the same, after a clock jump | a group that was 300 ms ahead excluded all six attempts of each call, whose margins end at 128 ms, while the others ran every scan in series | a new attempt adds that group's lead; a task reads eight scans at once |

For the last, a profile with only clock jumps and slow reads failed 64 of 1,500 seeds before the two changes and none after. They
were not measured separately. Three of the six bugs are one kind: retries that add work to the queue that they wait for.

A review of the ordering code, not the simulator, found that a restart stalled a group connected through one replica, that an
incarnation was announced before it was durable, and two missing size bounds. The star partition now has a scripted test.

Three failures were the simulator's own: late client calls after the final barrier looked like lost commits; long stalls and pauses
outlived the fault phase; and clients used the correct time after a majority of oscillators had drifted.

One was an error in the stated guarantee, which had a replica trusted until its process exits. A trusted majority stalled because a
member saw a higher incarnation of itself, from before it lost its disk. The replica cannot keep its trust, since that incarnation
may still run and vote, so the guarantee now counts this as a restart. The quorum phase at first connected the whole group after
any such event, which also excused one on a replica that never lost writes. It now adds only the replicas that the guarantee names.

## Runs

Seeds 100,000 to 259,999 ran on the newest commit of each moment, while the protocol was still changing: 160,000 seeds, with
the three stalls of the last row and no other failure. The final 62,500 of them ran after that fix (194b6da to 749b55a) and all passed.

Seeds 300,000 to 399,999 on 6654e2b gave no safety failure and three stalls, of two kinds:

| Seeds | Cause | Fix |
| --- | --- | --- |
| 388041, 392301 | An ID made while cluster time was wrongly ahead was refused as too far in the future after the correction, so its unknown outcome could not be resolved. | IDs may be up to 24 hours ahead (c747934). |
| 348618 | Two regions went silent while their clocks were 6 s ahead, and a coordinator kept that headroom. Later commits changed the schedule and hid it, so the fix was verified on 6654e2b. | An implausible estimate from a silent region is ignored (d8c668f). |

The same 100,000 seeds then all passed on d8c668f, in 7 minutes on 32 cores and 157 simulated hours.

Bounds that a seed never reaches were tested by overlaying tiny values (24 KiB of backlog, 16 undecided instances, 200-byte
record chunks, and so on): 8,506 seeds, no failure. Fault phases of 10 to 400 s: 503 seeds, 15 simulated hours, no failure.

## Scale

The figures are in `docs/simulator.md`. They were taken at 194b6da. From 100 to 1,000 nodes, frames per loaded node grow by 21% and bytes by 15%.
An idle node sends about 400 frames a second at any size above 100, a reference clock about 1,200. The peers of a loaded node grow
linearly, so the connections of the cluster grow quadratically; that was left as it is. The 1,000-node run takes about ten minutes and 9 GB.
