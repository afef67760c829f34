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
- **Compare replicas continuously.** Batches end at different slots, so checksums are keyed by the number of writes.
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

## Five roles

The node became five roles with envelopes between them, and the simulator got a mailbox, a delay and a CPU cost per role. The
roles of a process share its ticks, which keeps a seed at 0.144 s of CPU (12,406 seeds on a loaded host; 0.083 s before), although 3% of
the seeds now have up to 12 groups.

A store with deferred attempts is no longer a function of its applied slot, so the comparison of record slots and checksums was not
enough. The ledger now compares each attempt's version and effects, and rebuilds every batch's entries from them.

### Bugs found

All were in the new code, before its release. Random constants found most: with the defaults, a deferral needs 3 s and a backlog 192 MiB.

| found by | symptom | cause | fix |
| --- | --- | --- | --- |
| 3 of 1,000 seeds | **a request applied twice on one replica** | results expired by the applied slot, and a deferred duplicate that was restored later found none | they expire by the resolved slot |
| 16 of 200 | no commit although each group had a majority | every column between two regions had a dead node, so batches reached too few replicas | a direct frame when no column is intact |
| 4 of 1,000 | a replica never caught up | fetched records waited for memory, and blocked the fetch for the deferred attempts that held it | that fetch goes first |
| 9 of 1,500 | groups deadlocked with full backlogs | a pull for a resolved deferred attempt got its slot's empty answer from before the deferral | the answer is copied back |
| 4 of 4,000 | a call never ended | the coordinator asked for no wake-up after stamping, and no message followed | it asks |
| 1 of 4,000 | a group never recovered | a replica copied an equal store again and again, and each restart reset the recovery | snapshots only from a peer that is ahead |
| script | 1.6 GB of heap, limit 0.5 | a stalled replica fetched every decided batch; arena chunks kept up to 800 dead 1 MiB messages alive; deferred copies were not charged | 1.6 to 0.65 GB by the first and third fix, to 0.38 GB by the second |
| script | refusals after a restart | a replica that had heard no peer reported its own lag as its group's | it takes a majority |
| script | six attempts excluded in 40 ms | the local verdict came before the second late notice, so the group's lead was not applied | an exclusion applies it |

Two stalls were the simulator's own. A 2 KiB mailbox that dropped everything once full lost the same periodic answer forever; it now drops
half. A replica with 16 KiB queues, which hold three attempts, was still catching up after 30 s, with the group waiting for its vote at the
memory limit; such seeds get 120 s.

### Planted bugs that the history missed

An evaluator that ignores its predecessors passed 4,000 seeds, because the wrong order shows only under a timestamp inversion
across three groups. The simulator now checks the rule itself from the times of all reports, which fails 155 of 600 seeds.
Cluster time also corrects a slow group so fast that inversions hardly occur; a fault now withholds that group's heartbeats and sends the three
requests of the cycle. With it the early release of a read gives a cycle in 15 of 1,000 seeds, and a premature report in 157 more.

### What each latency mechanism gains

`docs/simulator.md` has the table. Two gain little:

- **Restamping on late notices** saves about 0.15 round trips, and the worst case is 2.3 after the stall ends, not the intended 2.1. When only far
  replicas find a batch late, their notice takes a whole round trip, and the new attempt another 1.1 plus two margins.
- **The close delay** takes about 0.1 round trips off the median in us-east, less in us-west, and nothing elsewhere. The worst case with a paused
  local replica falls from 1.41 to 1.32, far below the contract either way.

### Runs

Seeds 20,000 to 32,405 passed on 1f865af, and 40,000 to 49,158 on f6b23c5. So did 3,234 seeds with tiny bounds overlaid (50-byte messages, 300-byte frames, 12-byte "large" values).

Seeds 500,000 to 600,029 on 0a31e29 gave no safety failure and two stalls:

- **584693, fixed.** With one of three regions down, the only peer was 116 ms away and counted as an outlier, so every stamp was too early for it.
  A region is now an outlier only if a majority remains without it.
- **549824, fixed.** One replica of three still had an attempt deferred that the other two had durably resolved, so the other group deleted its report.
  Those two then lost their disks 0.5 s apart. The first had finished rebuilding by then, because that requires its slots to be applied, not
  resolved. The attempt's effects were thus lost, and its partitions stay blocked. The simulator deletes records at once; a server keeps them for its
  retention, which the attempt would have to outlast on that replica.

### Lost effects of a deferred attempt

The first idea for 549824 was to keep a replica rebuilding until it has resolved the group's `MajorityDurable` slot. That has two holes:

- The replica that computed the majority may be the lost one, or outside the recovery quorum. The target is therefore the highest
  durable slot that any member of the quorum has announced or heard of. A peer has resolved that, so it is reachable while another group is down.
- The majority came from heartbeats, which name no incarnation. A delayed heartbeat of a lost disk could complete a majority after its
  replica was rebuilt without the slot. Ordering now counts the majority, from announcements of current incarnations only.

One stall in 100,000 seeds was a weak signal, so the simulator now checks the rule itself whenever a rebuild ends. That check found the fault in 1 of 2,411 seeds. It also detects
the planted early end of a rebuild, which no seed had found.

### Runs with the rejoin

About 30,000 seeds before it landed gave eight failures, none in ordering:

- Two reported a lost commit that was the checker's own error. A result can precede the decision of its whole slot, and the last check waited only for decided slots.
- Six moved cluster time after steps of one region's monotonic clocks. In one kind, the other replicas of group 0 had all restarted and adopted the stepped clock.

12,000 seeds then passed on ea6144f. So did 12,000 of a temporary profile in which every seed loses one disk after another for over 6 s, with 65,000 rejoins.
50,000 on be4201c gave no safety failure and five others:

| seeds | cause | fix |
| --- | --- | --- |
| 12212723, 12313873 | A lost record request was not repeated while later ones were answered. | 9f7b902 |
| 12305259, 12320893 | Restarting replicas adopted the only running base clock, which had stepped. | ef3f4ab |
| 12321011 | A record held an attempt that its source had deferred. The replica that caught up pulled no report, and asked again only after its own deferral delay. | It asks again once it stalls. |

Each seed passes with only those fixes applied to that commit. 50,000 other seeds then passed on 86bfa91, and 24,000 on 8c14d82.

## Scale

The figures are in `docs/simulator.md`. They were taken at 1f865af. With a full mesh, a loaded node of 1,000 had 969 peers and sent 12,515 frames and 1,174 kB a second.
On the grid it has only the nodes of its region and its group as peers. The relays cost bytes: 1,786 kB/s against 1,021 at 100 nodes, for
half the frames (5,453 against 10,348). Idle heartbeats now grow with the region, where they used to level off at 400 a second.
