# Promise audit

An audit of the documented promises from the client's side, with a driver and a checker that share no checking code with
`internal/history`. It found no wrong answer, crash or permanent stall. It found three ways for legal requests with large
values to exceed the memory budget or delay other keys; one is still open in part.

## Method

Real server processes on loopback with round trips of 27 to 69 ms: 5 regions x 2 groups, 3 x 2 and 1 x 3. 220 closed-loop
callers use 300 partitions, four of them hot, with conditions, all six operations and values of up to 1 MiB. Each call goes to
a random region through the Go client, unary gRPC or HTTP. One in 21 is sent on all three at once, and an unknown outcome is
retried with its ID until it has a result. `record_retention_mib` is 2, so that returning replicas can need snapshots.

Rounds of 2 to 5 overlapping faults stay within the limit on lost writes. After each round all nodes must become healthy.

Every write increments a counter in each of its partitions, and every read gets it. The checker sorts the transactions by those
counters' versions and by real time, replays them on a model, and compares every output and version. In each run it must also
reject its own history with one commit removed, and with one stale read added.

Volume: 13 runs on three commits (d31e83f, 752c98d and, for one run, 68c011a), 789,262 transactions, 425 faults: 55
partitions, 43 power losses of all nodes, 42 crashes, 35 empty disks, 35 stalled disks, 34 full disks, 33 lost regions, 31 clock
steps, 30 old disks, 30 periods of packet loss, 29 pauses and 28 restarts.

## Results

| promise | method | volume | result |
| --- | --- | --- | --- |
| Strict serializability, atomicity, no wrong data in a partition | Order and replay | 789,262 transactions | Holds |
| Durability | The same, with a final read of every key and equal replica checksums | 13 runs | Holds |
| At most once; a retry returns the original result | Retries through other regions and interfaces | 67,673 unknown outcomes, 27,899 retries of finished writes | Holds |
| "Not committed" is final | Such a request is abandoned; its effect would leave a gap in a counter | 26,078, reads included | Holds |
| Recovery needs no operator | Health check after each round | 425 faults | Holds |
| A backup is atomic and has every earlier commit | Comparison with the model | 69 backups; 88 more ended with an error or a 20 s timeout amid faults, and were not examined | Holds |
| Limits give `INVALID`; a reused ID gives `ID_REUSED` | 8 requests on 3 interfaces; 1 request | 4 runs | Holds |
| A retry after the window has no effect | Retries across the end of a 5 s window | 365 original results, 717 `EXPIRED` | Holds |
| A bare majority commits; all clocks may step by hours; restore into another shape | Scripted, without load | 4 runs | Holds |
| A process stays within `memory_budget_mib` | Requests at the limits, below | 7 cases | **Violated** |

## Large values

Default configuration (budget 1,024 MiB), 3 x 2 nodes, one run per cell. Each cell is the peak resident memory and the longest
interval without a commit on unrelated keys. The host was overloaded, so the times are inflated.

| concurrent requests | 752c98d | 68c011a, after the fixes |
| --- | --- | --- |
| 1,000 x one `get` of 1 MiB | 3,596 MiB, 20.3 s | 610 MiB, 0.6 s |
| 100 x eight `get` of 1 MiB | 1,894 MiB, 5.8 s | 983 MiB, 4.7 s |
| 100 x eight `get` of 1 MiB and one `put` | 3,214 MiB, 4.5 s | **2,856 MiB, 16.7 s** |
| 1 x 1,024 `get` of 1 MiB (one node, about 850 MiB before) | 1,465 MiB, 0.03 s | 912 MiB, 0.1 s |
| 20 x 1,024 `add` on a value of 1 MiB | 582 MiB, 1.5 s | 212 MiB, 0.06 s |
| 150 x 4 MiB of `put`; most are refused | 602 MiB, 1.2 s | not run |
| 20 x 1,000 keys of 4 KiB | 611 MiB, 0.5 s | not run |

Admission charges a request by its own size and key count, so it does not limit a small request that reads 8 MiB. A write also
stores those values in its result and its slot record, which probably is why that case remains. The cluster recovered by itself
each time, at worst 58 s after the end of a run with 300 such reads on d31e83f.

## Not covered

Latency, TLS and roles, `import`, the command line's exit codes, failed fsyncs and corrupt files, version and value conditions,
more than three groups, and real networks. Snapshot installations were not counted.

## Repeat on dd2bfe9

Every case ran once, with seeds 777 to 779, on a host shared with CI: 11 of 12 passed. The three runs with random faults had
172,500 transactions and 84 faults of all 12 kinds. "Not covered" still applies, so the latency promise was not checked.

| promise | volume | result |
| --- | --- | --- |
| Strict serializability, atomicity, no wrong data in a partition | 172,500 transactions, 16 partition faults | Holds |
| Durability; recovery needs no operator | 3 runs, 84 faults | Holds |
| At most once; a retry returns the original result | 11,522 unknown outcomes, 5,701 retries of finished writes | Holds |
| "Not committed" is final | 5,300 | Holds |
| A backup is atomic and has every earlier commit | 13 backups; 16 more failed amid faults and were not examined | Holds |
| A retry after the window has no effect | 186 original results, 364 `EXPIRED` | Holds |
| Limits, reused IDs, a bare majority, clock steps, restore | 2 scripted runs | Holds |
| A process stays within `memory_budget_mib` | 7 cases | **Violated** in 1 |

The failed case is the open one, 100 x eight `get` of 1 MiB and one `put`. It failed both of its checks: **1,451 MiB** against a
budget of 1,024 MiB, and **5.3 s** without a commit on unrelated keys. The same requests without the `put` passed with only 8 MiB
to spare (1,016 MiB, 2.2 s).

### Review of three commits

- **e3fd664, concurrent reads.** Strict serializability holds: a report still waits until every earlier conflicting attempt is
  resolved, in the executor and in the evaluator. The model test drops only the order between two reads, and now names every read
  since the last write as a predecessor of a write, so it is as strict for conflicting attempts. It passes 1,500 seeds. It fails
  if a write is granted behind a read, or if a read leaves its queues when it reports. The latter is the reworded planted bug,
  which the simulator also still detects.
- **A test gap in that rule.** If `appendBlockers` omits the reads ahead of a write, the evaluator reports too early, yet the
  model test's default 150 seeds and the simulator's 600 pass. The model test first fails at seed 358 (`-seed-count 1500`). A variant
  that keeps only the nearest read also passes the default tests of `internal/execution`. The rule needs a direct test.
- **c747934, IDs up to 24 h ahead.** At most once is unaffected, because an attempt and its stored result both expire by the ID's
  timestamp. A result can now stay on disk a day longer. The changed unit test checks only the refusal beyond 24 h, and the tests of
  `internal/coordinator` also pass with the old limit. The audit has no case for the new limit either.
- **d8c668f, delay of a silent region.** It changes only delay estimates and headroom, on which safety does not depend. It adds
  no regression test.

## After the redesign of the node

A new driver and checker, by someone who did not write the node, found no wrong answer and no crash in 15 runs with 2.7 million
transactions. They found two ways in which the outage of one group stopped the others; both are fixed.

### Method

Real `forestamp server` processes on loopback: 5 regions x 3 groups, 3 x 3 and 1 x 4. Proxies give the links between regions round
trips of 30 to 60 ms, and can block them. Closed-loop callers make up to 3,000 transactions/s through the Go client, unary gRPC and
HTTP, each call in a random region. They use all six conditions and all six operations, values of up to 1 MiB, up to 340 partitions
per transaction, and scans over thousands of changing keys. Two thirds of the callers use hot accounts near a zero balance, which also trade
with each other. One write in 25 is sent three times at once, and an unknown outcome is retried with its ID until it has a response.

Each transaction names a marker key in each of its partitions. The checker sorts the transactions by the markers' versions and by real
time, replays them on a model, and compares every output, failure and version. In each run it must reject its own history with a lost commit, a
stale read or an altered output. For each group, a pool of partitions never occurs with that group; it must keep committing while the group is down.

### Results on 4eb23f2

Three runs with 721,224 transactions and 39 rounds of faults: crashes, pauses, empty and old disks (also amid further crashes), one and two lost
regions, partitions, a whole group down while the other nodes restart, catch-up from records and snapshots, and a stop or crash of all nodes.

| promise | volume | result |
| --- | --- | --- |
| Strict serializability, atomicity, versions, no wrong data in a partition | 721,224 transactions | Holds |
| Durability | A final read of every account's keys, and equal replica checksums | Holds |
| At most once; a retry returns the original response | 22,644 unknown outcomes, 74,485 repeated responses | Holds |
| "Not committed" is final | 1,321 writes | Holds |
| A reused or expired ID has no effect | 77 of each | Holds |
| A backup is atomic and has every earlier commit; an old ID gets no response after the restore | 3 backups under load, restored into 1 x 2 | Holds |
| Recovery needs no operator | Health and progress within 45 s of each round | Holds |
| A group's outage blocks only the partitions of transactions in flight | 8 rounds | Holds, within the limits below |

A repeat on eb2c523, with 642,443 transactions and the same 39 rounds, had the same result.

### Faults that it found

| symptom while one group is down | cause | fix |
| --- | --- | --- |
| After a restart of the other groups, unrelated partitions stayed blocked: 3 of 5 rounds, and 0 of 5 after the fix | A replica pulled reports only for the two oldest slots per group. Deferred attempts that wait transitively for the lost group occupied both. This needs three groups. | Deferred slots do not count against that window. |
| 30 reads of 1 MiB in flight stopped a healthy group | Deferred attempts filled the backlog, so no further slot was queued. | A reserve beside them; large reads and scans of other partitions may pass them. |
| Every node was `lagging`, by the length of the outage | The lag included deferred attempts. | It excludes them while a group is blocked. |
| From the code, reproduced in a unit test only: one replica's backlog fills | Its peers received a report just before the outage. It fetched their records only once they had no older deferred attempt. | It asks for the records of its deferred slots in rotation. |

The regression tests are in `internal/protocol/execution/outage_test.go`.

Two limits remain, both from reading the code and not reached at these rates. Blocked attempts stay in memory, so about 100 MiB of them stop a
group with the default budget. And a store is durable only every 4 s: after a crash of all its replicas, a group executes those seconds again
and needs the lost group's reports for them. At tens of thousands of trades per second and group, that alone can exceed the first limit.
`group-outage.md` continues with the first.

Not covered: power loss (a killed process keeps its unsynced writes), clock faults, disk errors, packet loss, TLS, latency and memory use.

## Review of the tests that changed with the redesign

A review of 0a31e29, independent of the changes. Five of the eight are weaker than what they replaced, and one is not comparable.

| test and commit | change | verdict |
| --- | --- | --- |
| `scenarios/extra/disk_bound.toml`, fdce7e0 | The share of trades that must complete fell from 0.1 to 0.025 after a run failed. | **Weaker**, by a factor of four. 45f870d restored 0.1, which the scenario misses. |
| `TestExecutionMatchesSerialModel`, cd67857 and 224d3a2 | A result is no longer required for deferred attempts, large results, or batches that ask only one region. | **Weaker** for the delivery of results. |
| Simulator seeds, d829ea3 | 120 s instead of 30 s for progress, once any replica has had 16 KiB queues. | **Weaker** for progress; the safety checks do not depend on it. |
| `TestLargeReadsWaitForRoomInTheBacklog`, d2307fa | Each request also deletes the key that it reads. | As strict for writes, **weaker** for read-only requests. |
| `TestInvariantsHoldThroughEveryEventKind`, 04c121e | A second `server started` in the log replaces `generation_changes > 0`. | **Slightly weaker**: it shows that the process started again, but no longer that its group changed generation. Since corrected: the test reads a peer's `generation_changes` before the load and after the final checks. |
| `TestHabituallyLateCoordinatorAddsMargin`, 084f2c4 | The network role stalls for 25 ms in every 100, under added load. Before, the whole process was throttled. | Not comparable: the same limits under another fault. It fails without the margin from lateness. |
| `TestHotAccountsKeepLatencyWhenEvaluatorsPause`, 084f2c4 and de46585 | The evaluators need not all be in group 3, and the median is limited to 1.17. | Stricter. It pauses all five evaluators, of which four are in group 3, and fails without the choice of an evaluator. |
| `TestCloseDelayShortensStampsOfCentralRegion`, 084f2c4 | The limit on the median fell from 1.05 to 1.0. | Stricter. The median is 0.95, and 1.03 without the close delay. |

- **The disk-bound scenario.** The limit followed a regression: 33% of trades completed in one version and 5% in the next, as
  [memory](memory.md) records. The basis of fdce7e0, "the same share of admission as reads", was not checked, because nothing compared the two
  shares. The check for reads also fell from 0.1 to 0.025 (27593d5), after c649384 had halved the data and lowered the calm rate from 20 to 5.
  That agrees with its basis, twice the calm rate, but also requires a quarter of the completions.
- **The serial model.** The old test required a result for every included attempt. In the 400 default seeds the new one requires 28,247 of
  66,133, or 43%. Of the others, 4,240 get none: 2,701 deferred, 1,532 that ask one region, and 7 large. The design permits that, because a
  coordinator pulls the result and then stamps a new attempt, but this test checks neither step. It still compares every result that is
  sent with the model, except that any read which asks one region may be reported as excluded. It also has more faults and a leak check.
- **The simulator's timeout.** The old simulator had no queues below 64 KiB, so some allowance is reasonable. But it applies to 197 of the 600
  default seeds, to every later step and node, and also after that replica has restarted with larger queues. With 30 s all 600 pass, so it hides
  nothing in the default seeds today.
- **Large reads.** The old test was wrong for the new code: it summed all bytes ever loaded, 40 MiB, while the backlog now holds 1.1 MiB of them
  at the end. The new test fails if the throttle is disabled. But no case replaced the read-only one: with `releaseReadData` disabled, all short tests of
  the package pass. `TestReadsThatAreGrantedAtOnceStayWithinTheBacklog` and `memorytest.TestLargeReadsStayWithinMemoryBudget` still bound the memory of reads.

Two more tests changed before 45f870d, each with an intended change of behavior:

- `TestUnstampedCallIsHedgedToTheStandby` (95baf50) expects the hedge between 8 and 20 ms instead of after 20 ms, and is as strict.
  `TestBriefSilencesAmongManyNodesCauseFewHedges` fails if the early hedge is unconditional.
- `TestReplicaThatHasJustStartedReportsAnOverloadOnlyIfItHearsAllOthers` (e21cf1e) now gives one replica no lag, and is as strict for that case.
  Its old case has the opposite expectation in a new test: a replica that has just started reports a lag that a majority shares.

## Review of the tests that changed after 236bde6

A review, independent of the changes, of every edit to a test, scenario, checker or fault generator. It includes later edits to new tests.

### Weaker

| test and commit | change | now |
| --- | --- | --- |
| Slow disks, 65dc1a1 | Ten cases at a ratio of 2.5 became three. In two, reads start only after the disks are slow, and one has a limit of 5. | Three cases with one slow disk are back. **Open:** a read that is in flight when two disks of its group become slow, or one among four busy ones, may be stamped again. It then takes 3.2 to 4.6 round trips. |
| `TestAbsentNodeAndSlowRelayKeepTheFastPath`, 2500a3d | An announced stop replaced the crash, and slots on the slow path replaced late batches. | The crash is back (8c14d82), and no slot may take the slow path for 3 s. The old count failed 4 of 9 seeds, because it included second copies of punctual batches. |
| `TestLateBatchCostsOneDetour`, 1e135fc | After it failed with 2.3207, the mean of the slowest quarter replaced the median, with the same limit of 2.32. The median fails 3 of 12 seeds, because the ratios cluster at 2.2 and 2.33. | The limit is 2.30, and no call may exceed 2.5. The test's original fault has a limit of 1.6 in a new test. |
| `TestCloseDelayShortensStampsOfCentralRegion`, e75d4b6 | A median of 0.93 without the pause replaced 1.0 with it, which 4 of 12 seeds missed. | Both limits apply, the second to the mean of ten seeds. |
| `TestDelayThatEveryNodeSharesCausesNoHedges`, a844cc4 | A seed that passes replaced random hot keys. 9 of 300 seeds exceed the limit of 0.5%. | A second test limits the mean of 20 seeds to 0.35%. |
| `scenarios/extra/disk_bound.toml` | The check for reads was still at 0.025. | It is 0.1 again (a087b4c). **Open:** on 86bfa91, with 8 cores and a disk of 190 MiB/s, three runs completed 0.087, 0.073 and 0.064 of the reads. The trades passed, with 0.13 to 0.20. |
| `TestSourceThatDoesNotAnswerCostsOneTimeout`, f961994 | A harder case with a longer timeout replaced it. | Both run. |
| The simulator's vote log, 6133310 | It copies the data when a write starts, so it no longer saw a buffer that is reused too early. | It compares the data when the write ends. |
| `TestSourceAcceptsEachFormatAndEncoding`, 51c2cec | It read every format with `IsVerbatim`. | JSON is read with the default options. |

A wrong guess: the median of the close delay's test is not raised only by the paused calls. After the pause it is still 0.94 to 1.01, and it reaches 1.03 if the pause recurs.

### As strict, or stricter

| tests | verdict |
| --- | --- |
| The three of f4c0050 | The simulator's timeout and the large reads are as strict as before they were weakened. The serial model requires a result for every request, within three new attempts, and is stricter on excluded reads. It does not test the coordinator's pull. |
| `TestMismatch*` | Stricter: every old case remains, and blame needs a majority of the group. |
| Importer | The two tests of JSON lines moved to `input_test.go` with more cases. A number as a value is now accepted, by design. |
| Backup, compatibility | Only names, types and versions changed. The compatibility tests also open the archives of format 2. |
| `TestKeyFilterSurvivesRebuilds`, deleted with that filter | `TestRefreshesRemoveDeletedKeys` and `TestUncachedKeyCostsOneReadAndAbsentKeyNone` replace it. Absent keys may cost 2 reads instead of 299. |
| `TestMigrationSurvivesCrashAtEveryWrite`, `TestCorruptStoreFileIsFatal`, `TestRangeReadsStopPassingTombstones` | As strict. The first has smaller values but more steps, corrupt tables have their own test, and the last blocks the compactions that changed its counts. |
| Admission and the margin of a slow coordinator, d96a4d7 and 0339698 | Intended changes: a lag of 400 ms without a queue no longer causes refusals, and only a starved node adds the margin. The simulator's overload tests keep their limits. |
| Unknown message kinds, clock confirmation, the durable slot of a group | Skipping a kind is intended and tested, and the vote log still rejects it. Confirmation has more cases. The third moved to `ordering` with the same values. |
| `CompactionRate = 0` in the simulator's world profile, 65dc1a1 | An easier workload, but the old tests keep their old limits without it. Only the new limit of 1.7 for slow nodes needs it: the ratio is otherwise 1.91. |
| The simulator's checkers and faults | Stricter: checks of second votes, lost effects and decided time, two more faults, and three more planted bugs. |
| `TestDisksFilledWithLiveDataAcceptReadsAndDeletions`, 0adec01 | Looser on the free space at the refusal, a third instead of a quarter. Stricter otherwise: the refusal must last, and half of the disk must become free. |
| Transport, c8e4465 | As strict: random bytes keep the sizes that compression would reduce. |
| Limits that follow a constant of the product | The prefetch lag (4effee4), the catch-up window (f961994) and the least garbage (6d7e923) rose with their constants. |

## Repeats after the last fixes

The driver, checker and 39 rounds of faults of "After the redesign of the node", on a shared host. Every run is listed. The list "Not covered" still applies.

| commit | Go client of the driver | transactions | result |
| --- | --- | --- | --- |
| 0a31e29 | as in the earlier runs | 596,333 | No violation or stall |
| 45f870d | rebuilt, with the earlier hedges | 663,296 | No violation or stall |
| 4f05bc6 | the same build | 658,265 | No violation or stall |

## Restoring the weaker tests

| test | now |
| --- | --- |
| `TestExecutionMatchesSerialModel` | Every request that its home group includes must get a result again. If the first attempt may go unanswered, the test stamps the request anew, as a coordinator does, and compares that result with the model. Of the 4,240 such attempts in the default seeds, 4,237 need one new attempt and 3 need two. A read may be reported as excluded only after a region that was not asked has omitted it. |
| Simulator seeds | Every step has 30 s for progress. |
| `TestLargeReadsWaitForRoomInTheBacklog` | It has the read-only case again, which bounds the bytes that are loaded and not yet answered at every step. It fails with `releaseReadData` disabled. |

## After row files and the replica life cycle

A third driver and checker, by someone who wrote none of the audited code, found no wrong answer, lost commit or crash in 25 runs on commits
from f90948d to 4c0ddd9. They found one fault that refused valid calls, which is fixed.

### Method

Real server processes on loopback that lose unsynced writes when they are killed:

- 5 regions x 2 groups, with 150 MB per node and a row cache of 42 MiB.
- 3 x 1, with 3.6 million imported keys, which fill the point index.
- 3 x 3, with up to 3,000 calls/s.
- 3 x 2 on 236bde6, killed under load during a group's outage, upgraded, and killed three more times within seconds.

Callers use all conditions and operations, values of up to 1 MiB, and the Go client with fallback endpoints, unary gRPC and HTTP. The checker orders and
replays the transactions as before, and compares each backup with the replay. In every run it rejected seven mutations of that run's history: a stale read, a partial
write, a lost commit, an effect of a refused write, a double application, an altered value and an omitted row of a scan. With a backup, it also rejected a stale one and an extra row.

The 356 rounds of faults had 18 kinds: overlapping restarts; power loss, also during recovery; empty and old disks, also in a bare majority and with crashes during the
copy; a second live process, also one that peers dial; outages of a region or group; partitions, pauses and packet loss; stalled and full disks; steps
of wall and monotonic clocks; and a random mixture. Collections deleted thousands of row files meanwhile, and 175 snapshots were copied.

| promise | volume | result |
| --- | --- | --- |
| Strict serializability, atomicity, versions, scans, no wrong data in a partition | 4,905,220 transactions | Holds |
| Durability, also with lost disks and across the upgrade | A final read of every key, and equal checksums, in 24 runs; 5 upgrades | Holds |
| At most once; a retry returns the original response | 298,292 unknown outcomes, 354,847 repeated responses | Holds |
| "Not committed" is final | 269,784 writes | Holds |
| A backup, resumed or not, is atomic and has every earlier commit and imported key | 157 backups; 78 more failed or timed out amid faults | Holds |
| Recovery needs no operator | Health within 75 s of each round; a response within 100 s | Holds, but see the failed runs |
| A minority of clocks costs only time | Steps of up to 240 h | **Violated**, then fixed |
| Erasure; no effect after the request window | 4 values and 1 ID, with restarts, 3 runs | Holds |
| No call fails when a region with fallback endpoints stops or crashes | 420,000 trades | Holds; ratios 1.43 and 1.73 for a stop, 2.29 and 2.52 for a crash |
| p99.99 within 2.5 round trips, with clock errors and hot accounts | 8 runs of 180,000 trades, ten nodes on one 8-core machine | 1.30 to 1.48 in seven, **7.59** in one |

After a step of its monotonic clock, a node reported the stepped cluster time until its next status, while it still appeared available. Clients derived
IDs from that time, and after a step of over 24 h about ten calls ended as `INVALID`. 83c0ebc and 00cf505 fix that. Retrying `INVALID` with a new ID was
tried first and did not help. A client that ignores `unavailable` can still receive such a time.

### The faults that the audit of 236bde6 had found

Each no longer occurs, neither as it was reported nor in a variation.

| fault | variation | result |
| --- | --- | --- |
| Writes during an interrupted restore | SIGKILL, power loss, an old and an empty disk | All 49,588 calls are refused. |
| A corrupt replica serves | A lost row, five regions | No read or backup has the wrong value. With three regions, rebuilding a correct peer stops the group. |
| A monotonic step moves cluster time | A suspended region, two isolated ones, the only running node | No node is 3 s ahead afterwards. See the fix above. |
| A full disk stays full | Restarts without a free block | Healthy 4 to 5 s after the other group returns. |
| The migration's space | SIGTERM midway; format 2 on a disk that is 75% full | Format 1 is refused unchanged at 75%, and otherwise 1,955 MiB peak at 2,591. |
| A rebuild fails for ever | Pauses of 35 s during the copy, 256 open files | One copy, in 72 s without the pauses. |
| Blocked links | 13 other sets | Every node commits 10 of 10. |
| The client prolongs an overload | Values of 100 KB | All calls commit from the first full second after it. The client peaks at 0.9 to 1.4 GiB, and at up to 2.6 GiB with 100 KB. |
| Memory outside the budget | Values of 200 KB; 40 connections that read nothing | With 10,000 clients every put commits within 1 s, in 814 MiB. Unread responses: 426 MiB. |

### Failed runs

- With `memory_budget_mib = 192` the heap's limit is about the live heap under this load, and a node ran up to 40 garbage collections per second. On a saturated
  machine one request then had no response for 100 s. That did not recur in two runs of the same seed alone. Later runs set `GOMEMLIMIT=352MiB`.
- The ratio of 7.59, with one `OVERLOADED`, came from a run that shared its machine with another scenario. That machine later lost up to 26% of its CPU to the
  host; the cause is not confirmed. The first 10 s after `init`, in which the clients also connect, are excluded from all eight runs and had 2.5 to 4.2.
- Four failures were the audit's own: it reordered two updates of a partition, twice assumed the wrong free space for a migration, and once wrote too little
  during a pause to need a snapshot.

Not covered: TLS and roles, real networks, the user's rate, torn writes and unsynced directory operations, failed fsyncs and corrupt files, backups divided among hosts,
a majority of wall clocks ahead, progress of unrelated partitions during a group's outage, and the Python and TypeScript clients.

## Repeat on 6ce08ad

One run of each scenario of the third driver, with seed 1, independent of the code's authors: 15 on a shared host with 32 cores, and six measurements on
machines with 8 cores. **One of the 21 failed.** None found a wrong answer or a lost commit.

| promise | volume | result |
| --- | --- | --- |
| Strict serializability, atomicity, durability, partitions | 531,343 transactions; 44 rounds of all 18 kinds; one upgrade under load | Holds. The checker rejected all 36 mutated histories. |
| At most once; "not committed" is final | 31,458 unknown outcomes, 19,959 refused writes | Holds |
| Backups are atomic and complete | 23 backups; 5 more failed amid faults | Holds |
| Erasure and the request window | One run | Holds |
| p99.99 within 2.5 round trips | 180,000 trades | 1.45; 3.55 in the excluded first 10 s after `init` |
| No call fails with fallback endpoints | 210,000 trades | Holds; 1.41 for a region's stop, 2.36 for its crash |
| Recovery needs no operator | Health after each fault | **Failed once** |

### A snapshot that did not fit blocked its receiver

Three replicas on disks that were 75% full converted format 2, and then all keys were overwritten in 6 s. One disk filled briefly. The peers were
also short of space, and deleted the records that this replica needed. It began a snapshot of 499 MiB beside a store of 550 MiB, on a disk of 804 MiB.
The receiver does not check its free space, so it blocked at 45% with no free block, and was still blocked when the scenario ended 94 s later. The group kept serving.

The manual states that a copy needs that space. But nothing refuses or abandons one that cannot fit, so a replica whose store takes over half of its disk needs
an operator whenever it needs a snapshot. The same scenario passed on d323506 and 4c0ddd9 with other seeds. It was not repeated. The bug was [fixed later](bugs/snapshot_without_space.md).

Also, the process of the Go client peaked at 6.1 GiB in a fivefold overload with values of 100 KB, against up to 2.6 GiB before. `MaxInFlight` limits calls, not bytes.

The previous list "Not covered" applies. In addition, no scenario targets a quarantine on a full disk or at the end of a backup, a conversion during
a long backup, or reshares among many groups. Those are four of the last fixes.

### Review of the last changes to tests

| change | verdict |
| --- | --- |
| Test clusters omit the host's syncs, 8e071e4 | As strict for durability: the layer above still holds unsynced writes in memory and injects the faults. Without the vote log's sync, `TestClusterRecoversFromPowerLossOfAllNodes` and `TestPowerLossWithFullDisksLosesNoCommit` both fail, because the cluster does not recover. Only a test sets the option, through the control pipe of a child process; `forestamp server` has no such path. Less coverage: clusters without disk faults now also bypass `systemFS` and the eviction of cached pages. |
| `TestDiskUseFollowsLiveData` omits `RESERVE`, 0ddd257 | As strict as before that file existed. The limit is the same, and the file has at most 32 MiB. |
| `TestPausedReplicaInstallsASlowSnapshot` repeats commits, 39d0621 | As strict on its subject. Commits during the faults are not repeated. |
| `TestBackupThroughARegionThatMissedAStepOfClusterTimeIsComplete` repeats its commit, 39d0621 | **Weaker.** That commit is not set-up: the backup must follow it before the step reaches the region, 1.5 s later. Without `GetReadSlot` in `ChooseExportSlot` the test fails 3 of 3 runs, but passes 3 of 3 if the commit is 3 s late, as after a retry. It also passes 3 of 3 if that call remains and its result is ignored. |
| `CheckInvariants` repeats a refused comparison, 78afd9f | As strict on checksums: a mismatch is never repeated. It now tolerates one replica's relapse from healthy to not serving, and does not log it. |
| The quarantine test waits for every verdict, 78afd9f | As strict on the verdicts' durability. It no longer crashes, by chance, a correct replica that lacks the verdict. |

A reading of the product commits after e2d315e found no defect. On 6ce08ad, `TestScriptsDetectDisabledMechanisms` fails: its outage test does not detect
that the budget of overdue calls is disabled.

## Upgrades from every release

A model-run test took a backup with each release under transfers with request IDs, on three regions and two groups, and killed all nodes under that load. c4c4646 then opened
the directories. Each acknowledged transfer was present once with its version, each retry returned its original result, and the replicas had equal checksums. Each backup was restored into
three groups, held every transfer acknowledged before it, and had consistent balances. Each row is one run.

| Release | Acknowledged commits | Unanswered requests | Retries | Transfers in the backup |
| --- | --- | --- | --- | --- |
| fc8c833 | 4,566 | 11 | 5,675 | 2,954 |
| 236bde6 | 4,615 | 18 | 6,342 | 3,041 |
| 83e5266 | 4,263 | 17 | 5,541 | 2,684 |

## Repeat on 8a994f7f

A model-run check by a tester who wrote none of the code: eight runs on five regions and three groups, one shared host. Faults included pauses, crashes, lost regions and groups, partitions,
empty, old, full and stalled disks, SIGKILL during a shutdown, and clients that read no replies. Five runs used TLS. Two had lower thresholds for flushes and index checkpoints, so that small stores wrote and loaded them.

| promise | volume | result |
| --- | --- | --- |
| Strict serializability, atomicity, durability | 395,296 requests, 172 faults, 472 power losses of a node | Holds. The checker rejected all 18 mutated histories. |
| At most once; "not committed" is final | 34,831 unknown outcomes, 25,462 refused writes, and 1,380 writes of 60 KiB to 1 MB from the Python client | Holds |
| An isolated minority answers nothing | 7 partitions of regions | Holds; see the first failure below |
| Backups are atomic and complete | 5 backups; 2 more ended with an error amid faults | Holds |
| Recovery needs no operator | Health after each fault | Holds; at most 29 s |
| p99.99 within 2.5 round trips | Too few calls for that quantile | Without faults, the slowest of about 2,300 calls took 1.73; see the second failure |

- Two runs failed the check that an isolated region gets no response. All 443 responses were to Go clients, which had discovered fallbacks in other regions, and the driver cuts only links between nodes. None of the 1,033 direct calls
  got one. With clients confined to their region, the same three partitions of one of those runs passed.
- With writes of up to 1 MB on a new cluster, calls took up to 31 round trips and some failed during the first 6 to 10 s, in 3 of 3 runs without faults. The 15 nodes shared 10 or 14 cores. In the sampled run they touched 5 GB of new memory
  meanwhile, with half of the CPU time in the kernel, and latency recovered when their resident memory stopped growing. 35f793f did the same.

Not covered: the change feed, moves, clock faults, real networks and the user's rate.
