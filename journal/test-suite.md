# A test suite that passes on 2 cores

## Problem

`go test ./...` has a timeout of 10 minutes per package, and on 2 cores it runs two packages at once. On 62ea16c, on virtual machines
with 2 cores, `simulation` alone took 564 s. `faulttest` alone took 769 s on a machine that lost a tenth of its time to its host, and
both cases of `TestWritesOfLargeReadsStayWithinMemoryBudget` exceeded their 2 minutes.

## Options

| option | result |
| --- | --- |
| Optimize the simulator | Its profile is flat: 56% is the protocol itself, and no function has over 3%. Only the collector's target and one copy in a checksum changed. Their gain was not measured. |
| Split `simulation` in four and `faulttest` in three | Kept, but harmful alone. The large tests then ran together, and the memory test failed in 3 of 3 runs on 8 cores, where it had passed 2 of 2. |
| Name the new packages freely | `go test` runs them in alphabetical order. Beside twelve servers, a mutation of a few seconds took 133 s. The simulator's packages are now adjacent. |
| A lower `-parallel` in the memory tests | It does not keep the large tests of two packages apart. |
| A file lock that admits one large test per 8 cores | Kept: `localclustertest.StartIntensive`. |
| No sync to the host's disk | Kept for the tests' local clusters, where a crash kills only a process. The benchmark and the tests of the `forestamp` command still sync. It first covered only the fault tests, and six other tests then failed in one run, with syncs of 200 to 400 ms. |
| CI runs the CPU-bound packages first, and then a few clusters at a time | Kept. |
| A timeout per completed write instead of one for all | Not tried: it would have hidden the defect below. |

## Causes of flaky tests

The tests of real processes ran repeatedly on two machines with 8 cores, one of them with its disk limited to 190 MiB/s.

| test | cause | remedy |
| --- | --- | --- |
| `TestWritesOfLargeReadsStayWithinMemoryBudget` | A replica probed its peers for a deferred slot every 100 ms, and each answer read all reports of that slot. For 100 writes a node allocated 22 GB. Growing the buffers of deferred entries took 2.4 GB of that. Without the probes, allocations fell from 19 to 10 GB and CPU time from about 22 to 14 s per node, in one run each. | The size of a report paces the probes, and the buffer is allocated once. |
| `TestLatencyMetricCountsEachRequestOnceAsItsClientSawIt` | Nodes measure a client's first request, so both counted one that was hedged. | Only the node of the original attempt does. |
| `TestHostsDivideBackupAndRestoreByGroup` | A backup failed at once if a group was unavailable for a second. | It waits up to 10 s. |
| `TestDiskUseFollowsLiveData` | The new space reserve took 32 MiB of the limit of 64 MiB. The test failed 3 of 6 runs. | It omits that file, and counts what it counted before. It then failed 1 of 6 runs, on the limited disk. The log keeps up to 33 MiB and the records kept 21. Each flush during the writes leaves 2 MiB of garbage in a row file, which a small store does not collect, so writes that took over about 20 s presumably exceeded the limit. A record file larger than the whole retention budget is no longer kept for reuse. |
| `TestPausedReplicaInstallsASlowSnapshot`, `TestBackupThroughARegionThatMissedAStepOfClusterTimeIsComplete` | The stall of a disk that all replicas share outlasted the client's five attempts during the set-up. | The first repeats its set-up commits. The second must not, because a late commit would hide the fault that it tests. |
| `TestContradictedReplicaServesNothingUntilItIsRebuilt`, twice | Presumably it crashed the replicas before all had the verdict. | It waits for that first. |
| The final checks of a memory test, once | A replica that had been healthy fell behind, and installed a snapshot during the comparison of checksums. | A comparison that a node refuses is repeated once. |
| `TestManyClientsLeaveRoomOnTheHeap` and the test beside it, in 1 of 4 runs on 2 cores | Presumably its 10,000 clients starved the test process. | It is not parallel. |
| `TestInvariantsHoldThroughEveryEventKind`, once | A sync on the limited disk took 5.4 s, and its load lasts 4 s. | It [omits the host's syncs](bugs/weak_tests.md). |
| `TestSeedsDetectPlantedBugs`, in 2 of 2 runs of one mutant on 32 cores | 32 simulations had a live heap of up to 0.9 GB, with or without the mutant. With `GOGC` at 800, that exceeded the test process's limit of 8 GiB. | That process has a `GOMEMLIMIT` of half its limit. |

### Races that needed a preempted goroutine

CI failed `TestCanceledWriteOfTheManifestRequiresADiscard`, which had passed every repetition on an idle host. Two methods then found the failures below.
Six copies of a test with `GOMAXPROCS=32` on 2 cores failed that one in 60 of 180 runs. A `go test -overlay` of the runtime that sleeps up to 256 ms at random locks and channel operations
of this module missed it in 23 runs, but found most others. One process per test, in random order, ran the store's tests in 80 s on 4 cores.

| test | cause | remedy |
| --- | --- | --- |
| `TestCanceledWriteOfTheManifestRequiresADiscard` | A flush kept its reservation after it had woken its waiter, so the rows counted twice, and the store was discarded before the test filled the disk. The first guess, a deletion of records between two measurements, was possible but not the cause. | The reservation ends with the ingestion, and both measurements share a lock. |
| `TestSnapshotTakesTheSpaceOfRecordsOnlyIfItThenFits` | A collection, or a scan of the point index, that overlapped a flush counted its rows as garbage. The snapshot then announced too small a size. | Neither does. |
| `TestDisksFilledDuringGroupOutageAreFreed` | A [deadlock](group-life-cycle.md#the-state-slot) of full disks. | Fixed there. |
| `TestCloseEndsAStreamAfterItsReplies` | The sender read the call count before the closed flag, and ended a stream with a call outstanding. | It reads the flag first. |
| `TestRedialsBackOffUntilACallWaits` | The client's pooled channel left a `synctest` bubble, which is fatal. | `Commit` makes a channel. |
| The test of a bulk connection that outlives the primary one | An idle one is closed by design. The test passed while a delayed acknowledgment made it look busy. | It expects the closure. |
| Three tests of the store | A background compaction freed space, added a table, or moved one to the bottom level. | They stop compactions, or repeat the observation. |
| Seven others | They assumed no background allocation, a built point index, the order of cuts, or no stall of 10 or 250 ms. | They establish the precondition. |

The store's crash tests took 88 s of CPU time with 8 threads. The whole package took 1,280 s with 32 threads on 8 contended cores, so CI gives it 8.
On 4 threads, the planted bugs took 1,010 s of CPU time before their split in two, `simulation` 640 s, `seedtest` 630 s, `mechanismtest` 480 s and `execution` about 370 s.
CI's concurrent first phase took 470 s on a host that gave it about 15 cores, and the two phases with servers 360 s. The servers mostly wait, but a run beside the first phase was not tried, to keep their timeouts safe.

### Stalls in the tests of local clusters

The tests of `localcluster`, `faulttest`, `outagetest` and `memorytest` ran about 1,500 times on 7 saturated cores, with one of four disturbances or none: frozen processes, sleeps at random
statements of the server, blocked syncs of up to 3 s, or a freeze of the servers for 320 to 770 ms at random statements of the test. Four runs failed. Reading the tests found more than that did.

| test | cause | remedy |
| --- | --- | --- |
| `TestContradictedReplicaServesNothingUntilItIsRebuilt`, in a run of `.ci/run` | gRPC failed a call at its deadline before the context had an error, so `drain --cancel` printed that timeout instead of the node's state. | The wait also checks the deadline. |
| `TestLatencyMetricCountsEachRequestOnceAsItsClientSawIt` | A node measures a client's first request, and exceeds the client's latency if a hedge succeeds (5 of 12 runs with a stall there). After a stall the client also reports to other regions (one run). | The first request runs alone, and the sums cover all nodes. |
| `TestImportFencesFollowTheReplacementOfAGroup`, once | Its client makes one attempt, which a stall of 300 ms makes a node refuse. | It uses `RetryCommit`, as do the set-up and audit calls of its package. |
| `TestScrubberNamesTheShardAndReplicaOfAnAlteredValue` | It read a metric once, after the log record that precedes the change. A delay between the two failed it. | It awaits the metric. Five similar checks, which were not seen to fail, now wait too. |

**Not changed.** A test that permits no failed request fails if all servers or all disks stall for over about 2 s, which outlasts the client's five attempts. That failed
`TestGroupsJoinAndLeaveUnderLoad` and `TestRollingRestartFailsNoRequest` once each. `TestBlockedFsyncKeepsMemoryWithinBudget` slows down most on starved cores: one of its waits took 74 of its 120 s.
In a slow run, 121 attempts were stamped again and 15 calls timed out, but only 4 were refused. Presumably its writes of 2 MiB reach the bare majority late.

### Stalls in the tests of archives, backups and restarts

These packages ran with delayed system calls, slow syncs, and freezes of some or all of their processes for up to 1.3 s.

| test | cause | remedy |
| --- | --- | --- |
| `TestArchiveAndBackupInObjectStorage`, in CI | A base can be complete up to 2 s before the changes that lead to it are stored. `archive status` then lists it as a range of one instant, which the test took for a gap. With segments delayed by 1.9 s, 2 of 3 runs failed. | The archive tests ignore such a range. |
| Two tests that take a backup | After a stall, only the first replica that was ready again held the cut, so no second one could verify the copy. | The product waits up to 10 s for voting replicas that are unavailable. |
| Two tests of the restart lease | After a stall, a request was refused for a broken link or an unavailable replica. | They wait for the expected answer, and a wrong grant still fails them. |

**Not changed.** The two rolling restarts that permit no failed call failed three times, only with repeated freezes of all processes for 0.4 to 1.3 s. In 20 runs without those, no call needed a third of its five attempts.

### Stalls in the tests of the store, the API, the clients and the command

About 20,000 processes of one test each ran on 5 saturated cores, with sleeps at random locks and channel operations, freezes of up to 1.2 s, or slow syncs.
Freezing a whole Python process found nothing, because its client discounts its own pauses. Delaying single threads failed four tests within minutes.

| test | cause | remedy |
| --- | --- | --- |
| `TestDeletingTheNewestKeysEndsLowSpace`, in 2 of 3 runs of its package on starved cores | The unused ends of its row files of 16 KiB count as garbage, and exceeded the limit of a full disk. Collections never stopped, so it passed only if the shrinker overtook them. The first guess, a wrong measurement of the free space, was not the cause. | Its files have 160 KiB, and it must free 3.5 MiB instead of 2. Files that small need a disk below about 250 MB. |
| Tests that start servers with real syncs, and `forestamp dev` | A new data directory takes about 40 sequential syncs, and `init` waits 10 s for a node. | They and `localcluster.Start` wait for the nodes first. |
| `TestClientThatDoesNotReadLosesItsConnection` | Its transfer timeout of 50 ms also applied to the first message of the stream. | It starts with the call. |
| `TestTransferMayTakeLongerThanConnectionTimeout` | The late wake-ups of its throttle added up to more than the 1.6 s of slack. | The throttle follows a schedule. |
| Two tests of the Go client that also call gRPC and HTTP directly | A node refused such a call as unavailable after a stall. | They wait for another answer. |
| Four Python tests | A delay of one gRPC thread made the client avoid a node, or outlasted a sleep or an iteration count. | Two raise the client's delay thresholds, and two wait for a condition. |

No run failed for these two causes, which were removed too: a mutated test had a timeout of its own, 4 minutes in `execution`, whose package took 307 s in CI's first phase; and the property tests drew new cases in each run.
Two or three runs of each package under `internal/protocol` with `-short` logged identical output. An earlier failure of `TestFramesAreCompressedOnlyBetweenRegions` under freezes did not recur, nor did one of the store's crash tests.
The first presumably lost its single frame to a dial that exceeded 1.5 s.

## Result

Seconds per package on 0ddd257, on four machines with 2 cores, two packages at a time. That pair of tests failed once, and no other did. Every other package took under 160 s.

| package | seconds |
| --- | --- |
| `localcluster` | 272 to 355 |
| `outagetest` | 247 to 393 |
| `simulation` | 171 to 300 |
| `memorytest` | 206 to 252; 545 with the failure |
| `plantedbugtest` | 198 to 251 |
| `mechanismtest` | 118 to 190 |
| `faulttest` | 167 to 182 |

On 8697c04, `go test ./...` passed once in 32 minutes on 2 cores of a busy host. `localcluster` took 589 s there, and 390 s once it ran three tests at a time;
`outagetest` took 442 s and `plantedbugtest` 411 s. `.ci/run` passed on 8e071e4 in 773 s, on a shared host with 32 cores.

## Review of changed tests

An independent, model-run review read the changes to existing tests from 83e5266 to 4441df7. No limit, timeout or seed count was loosened, no
test file was deleted, and no scenario changed. Changes that only add tests are not listed.

| test | change | verdict |
| --- | --- | --- |
| `TestResultsBeyondTheBudgetAreDeliveredLater` | Results grew from 32 to 64 KiB, past the new pool for small ones. | Weaker. Restored: it runs both sizes with both pools full, and passed 10 of 10 runs. |
| `TestPartlyRestoredClusterRefusesClients` | A successful `restore --groups` closed the cluster before the restore that fails. | Weaker. Restored: an undivided restore fails first, and clients must be refused. It passed 3 of 3 runs. It fails at its checkpoint, no longer at a wrong row count. |
| `TestScrubberNamesTheShardAndReplicaOfAnAlteredValue`, and the three earlier tests that use `startWithBalance` | They wait until every replica counts toward a majority, not only for one replica's flush. | A narrower precondition, with the same assertions. Kept, because a replica that copied a row must not outvote another. With the earlier wait each passed 2 of 2 runs. |
| `TestFixedSeeds` | Every 16th seed with several groups runs a workload that favours deferral instead of its own. | A changed workload, not a lighter one. All 37 of those seeds also pass with their own. |
| `TestRefusedCallSendsNothing` | The future ID is gone, since it now causes a lookup. | As strict, with `TestWriteBeyondALimitIsInvalidOnlyWithoutAStoredResult`. |
| `TestExhaustiveMembership` | The model confirms every claim of ownership at once. | As strict for what it covered; `TestExhaustiveReplacement` covers ownership. |
| `TestCopyOfOneSideDoesNotDecideAMismatch`, `TestMismatchLastsUntilItsReplicasAgree` | Their inputs have the new fields. | As strict. |
| The mutation "blocked calls leave the windows" | It follows the renamed condition. | As strict. |
| `TestLogEncodingIsStable`, `TestLogChunkOfFormat1IsConvertedForEachGroup`, `TestOpenWritesFormatVersion`, `TestHelloOfAnotherVersionIsRejected` | New version numbers, and an empty digest. | As strict. The first does not pin the encoding of the new digest. |
| `TestAdmissionKeepsBlockedAttemptsWithinMemory`, `TestPeerOfAnEarlierProtocolVersionIsRefusedInTheHandshake`, `TestRolesOnEveryInterface`, `TestResponseMatchesGeneratedCode`, `TestCompareNamesOnlyTheGroupThatDiffers`, `TestCSVNamesBadLine`, `TestCSVRefusesFormattedNumbersUnlessVerbatim`, `TestMismatchWithoutMajorityQuarantinesNoReplica`, `TestTypeScriptExample` | More cases or assertions. | Stricter. |
| The others | New signatures or helpers. | As strict. |

`docs/guarantees.md` gained two caveats in that range. A retry resolves an unknown outcome only "until that ID expires", and other partitions
keep serving through an outage only "given disk space for its records". Both are narrower than the released text. The paragraph on replaced
processes adds a promise. The README only gained its known issues, and the note that its figures are of the third release.

Independent, model-run tests of the later fixes also reviewed the tests that those changed. They judged all as strict or stricter, except these:

| change | verdict |
| --- | --- |
| be5071e: the simulator restarts a process that takes itself for replaced | Weaker. It now fails unless a clock fault or a second process preceded that, but any clock fault of the run suffices. |
| dbb585d, abe3366 | Slightly looser, as their fixes require. |
| eff46cd: the tests of revocation imported nothing | Weaker. Restored by `TestAbandonedRequestsAreRevokedBeforeTheFirstWrite`, which 9c5416e removed when [a fence](import-fence.md) replaced that revocation. Its successor is `importer.TestBatchOfAnEndedImportCannotApplyAfterALaterImport`. |
| 646e52c: any ten writes commit during a snapshot copy, instead of all in 500 ms | Weaker. It now requires the first ten. |
| 73809b4: a backup no longer ignores an undecided difference that names a quarantined replica | The earlier test asserted a bug, but the new ones missed [another](bugs/decided_difference_fails_backups.md). |
| 8697c04: learners get a second of uptime before they must start a generation within 100 ms | Weaker. Without it they take 599 ms, which is [the cost of that fix](bugs/claim_slot_errors.md). |

A last independent, model-run review compared all 41 test files with changed lines against 83e5266. Three weaker tests were restored: `TestRandomBlockedLinks` again forbids
a false outage, the API's memory tests use the real wait for a message, and a restore must reject a wrong row count. Three stay weaker: the learners' uptime above, the
scrubber's precondition, and two benchmark tests that omit the host's syncs. The [simulated leases](simulated-snapshot-leases.md) are more lenient than a server's, which expire and end with a restart.

### Review of the remedies for rare failures

An independent, model-run review read every change to tests, their helpers and `.ci/run` from 9c5416e to 75a427a. No scenario, simulator seed or latency limit changed,
and the loads that permit no failed call still use no retry helper.

| test | change | verdict |
| --- | --- | --- |
| `TestLatencyMetricCountsEachRequestOnceAsItsClientSawIt` | It no longer checked the latency of the first request, which the node measures. | Weaker: a planted latency of 0 passed. Restored unless that request was hedged or retried; it then passed 40 of 40 runs. |
| New callers of `RetryCommit`, `RequireCommit`, `commitUnary` and `postCommit`; the compatibility tests' scans and attempts | Set-up calls and checks of values repeat after an error. | The same values and final error codes. Weaker for a transient refusal, as just after a restore, and with `RequireCommit` for any transient error. Kept, because a stall of the host causes such refusals. |
| `TestConcurrentLeaseRequestsAdmitOneNodePerGroupAndRegion` | It repeats a round without a grant. | A planted second grant fails it. Weaker for contention that sometimes refuses all requests; kept, because a stall does that too. |
| `waitForRefusal`, `waitForStatusOutput`, and the waits for a metric or a file | They poll for the expected text or value. | Each command must still have the expected exit code. A state that appears late now passes. |
| `TestDeletingTheNewestKeysEndsLowSpace` | Larger row files, more memory, and 3.5 MiB to free instead of 2. | It fails without the shrinker. Three planted bugs of the collector pass both versions. It no longer runs with the small files that a full disk copies without end. |
| `TestBackupThroughARegionThatMissedAStepOfClusterTimeIsComplete` | Its commit may repeat, and the run then misses the race. | Both versions passed 3 of 3 runs with a cut that ignores the read slots. `TestCutFollowsTheLatestReadSlotOfAnyGroup` detects that. |
| `TestWaitingCallThatCannotFinishIsRefusedAlthoughThereIsRoom` | A group's delay of 1 s now admits the call, and 1.3 s refuses it. | It follows the changed rule, and fails if the delay is ignored. |
| The transfer timeouts of the API and the Go client; Python's busy event loop | Later timeouts, a scheduled throttle, a wait for a thread. | As strict: a planted bug fails each. |
| Python's tests of hedges and fallbacks | They disable the client's thresholds of delay. | The same assertions, but no longer with the default thresholds. |
| `.ci/run`, mutations | Packages get 40 minutes, mutations their test's deadline, and property tests one seed. | No assertion depends on those timeouts. CI no longer draws new cases; `go test` still does. |
| The others | Ranges of one instant in the archive tests, waits before `init`, shared helpers. | As strict. |

The [promise audit](promise-audit.md#failed-runs) replaced its timeout for a change of the groups by a check of progress, with its faults suspended after 30 s.
No document promises a duration, and a change must still complete, so no promise goes unchecked. It does not show that a change ends while faults continue.

## A filler that exceeded its disk

`outagetest.TestReplicaReportsASnapshotThatDoesNotFitUntilKeysAreDeleted` timed out once in about 20 runs on a loaded host, and 3 of 45 further starts took 30 s. Its filler is written beside the emulated limit while the node
is down. If the node had stopped with 6 MiB of the items' records and 10 MiB of log, the directory held 4 MiB more than the disk, which no real disk can, and the start waited although it had its reserve.
A wait for the deletion of those records avoided that, but omitted a legitimate state. The filler now takes at most the free space, as another program would.
The tests also passed with a filler of all free space, and the test of erasure with one of 21 MiB instead of 28, which leaves a shortage of 4 MiB.

## A subset for 2 cores

`go test ./...` had not finished after 46 minutes on 2 cores. With `-short`, which then omitted only the planted bugs and some long waits, three packages still exceeded 5 minutes on 4 contended cores.

| option | result |
| --- | --- |
| Make the tests cheaper | The profile of execution's model is flat, and a search for a planted bug mostly runs seeds. The scripts of `simulation` alone take 750 s of CPU time, most of it under load that their limits need. |
| `t.Skip` in each long test | Not chosen: over 200 tests would need one, and each new test with servers would lengthen the subset. |
| `TestMain` names the tests that `-short` includes or excludes | Chosen. A package with servers includes a few tests, and fails if one of those names is gone. The others exclude their longest. CI runs all. |

On 2 cores of a busy host, with an empty build cache, a first selection passed in 17 min 46 s and the final one in 15 min 45 s. Its longest packages were `storage` with 166 s and `backup` with 113 s.

## Retries that need a cause

`RequireCommit` repeated every error for 2 minutes, and the tests of `topology` every failed command. Without any retry, a stall of the shared host fails a test, as it had done in CI.
A commit now gets the five attempts of a default client. Further ones need a retryable error, and either a fault or a start since every node was last healthy, or a stall that the kernel has measured:
30 ms of pressure, stolen time or a late timer within 100 ms. A command of `topology` and a round of lease requests are repeated only after such a stall.
The nodes' own reports of stalls were not used, because a bug can cause those. On a host that is saturated throughout, every retryable error is still repeated, and logged.
In one run of most packages with servers on 2 loaded cores, only one commit was repeated, after a start. The tests of `topology` repeated no command in six runs, so the strict rules found no bug.

## Tests that had become weaker since 6b63c96

| test | remedy |
| --- | --- |
| `TestWatchReturnsToItsRegion` accepted any longer token, because the client now merges responses. | Each response has a transaction, which must arrive exactly once. |
| The snapshot read beside another group's outage was replaced by one of the blocked group. | All three cases have a test: the blocked group, the other one, and both. |
| No test stated the time of a start beside a late clock. | It must equal that clock, and be unconfirmed. The former expected failure asked for [the impossible](bugs/start_follows_late_clock.md). |
| The volume of reshares lost its test with [their budget](evaluator-hand-over.md). | The window bounds each reshare, and a stall repeats it only at doubling intervals. |
| Two planted bugs of strict reads also disabled the wait for the slot of the arrival. | They do not. The script also runs with a coordinator whose clock trails before its region is isolated. Slowing it only afterwards detected one of the two. |
| The availability seeds require no commit of a quorum whose best store trails a majority by 1 s. | That is possible only after a member has lost writes, so a seed now fails otherwise. |
| Only the seeds with moves or lasting faults activated version 6. | Two thirds of the other seeds do, and some with an administrator activate it under faults. The fixed seeds passed, as did 217 new ones at version 6 and 178 of the latter kind. Each planted bug was still found. |

## Earlier debts

| debt | result |
| --- | --- |
| The archive tests ignored ranges of one instant. | They count every range, since `archive status` no longer lists a base that is ahead of the changes as one. |
| `TestIndexFilesOfADiscardedFullStoreDoNotMatchItsSuccessor` once failed with `ENOSPC`, for no recorded cause. | The write of a spare log segment was between two attempts when the test freed the disk and closed the store. `Close` has since made one more attempt; without it, 27 of 360 runs on starved cores fail that way. |
| That test failed 1 of 360 such runs in another way. | The same write still counted as blocked, so the space monitor deleted a new checkpoint, as it should. The test repeats that checkpoint of its set-up, and passed 1,500 runs. |
| `TestDeletingTheNewestKeysEndsLowSpace` had lost its files of 16 KiB. | It runs both sizes. [The endless collection](bugs/full_disk_collects_without_end.md) is fixed, and the small files passed 20 of 20 runs. |
| `TestDiskUseFollowsLiveData` omitted `RESERVE`. | It checks that file against its own limit. The 64 MiB for all other files are as before the reserve existed. |
| Two Python tests raise the client's thresholds of delay. | They still do, because a delayed thread exceeds those. `test_delay_thresholds.py` checks the defaults, and the node that they select, with given times. |
| The audit suspends its faults so that a change of the groups ends. | `simulation.TestGroupIsReplacedWhileFaultsContinue` has a fault at all times, and the audit's former limit of 110 s. Eleven seeds took 10 to 30 s. Its store is nearly empty. |
| `mission_faults.toml` went from a restart per group every 10 s to one every 20. | No weakening. Its first version, 3a6479c, had a period of 10 s with the regions two groups apart, which is 20 s. |
| The [simulated leases](simulated-snapshot-leases.md) never expire. | A server's expires ten minutes after the receiver's last progress, or after a quarter of a shorter erasure bound. No seed lasts ten minutes. The simulator still runs neither the transport nor the real store. |
| Three planted bugs escaped the seeds of CI or the audit. | CI plants each, and requires that a script or a unit test detects it. |

**Not changed.** The tests that permit no failed call still fail if the whole host stalls for over 2 s; excusing that would weaken them. Waits for a metric or a file still accept a late state, for which no time is promised.
The script `collection_inflates_store` waits 110 s in its set-up, and not in its check.

## Tests of the memory guard

They had never been seen to fail. Each of 53 mechanisms and conditions of the guard, the gate, the loan, the pools and the send queues was disabled in turn, and the unit tests that came with them missed 26.
Those included the whole loan from the row cache, both real measurements, the end of a suspension, and the shares of an HTTP/2 connection. New tests detect all 26, and also a gate that is missing from either address of a server.
No test checks that a server passes `IsHeapShort` to its API, or the size of the send queues to its transport.
