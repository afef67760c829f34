# Latency heuristics and their tests

## Problem

A heuristic that no test needs cannot be told from a useless one. Each of 46 rules in the coordinator, the health estimate, routing, pulls,
substitution, sharing and the evaluator was disabled in turn, and the tests of its package ran, without the random serial model. For 26 they still passed.

Each of those now has a test that was seen to fail without it. Such a test shows what a rule does, not what it gains;
[the simulator's table](further-measurements.md#simulated-latency-mechanisms) has the gains of the larger mechanisms. None was deleted.

## Rules

| package | rule | test |
| --- | --- | --- |
| `coordinator` | No pull or new attempt for a backlogged group (`isBacklogged`) | `TestBackloggedGroupGetsNoPullAndNoNewAttempt` |
| | Budgets of re-stamps; pulls; large responses | `TestRestampsOfALateBurstHaveABudget`; `TestPullsOfAnOverdueBurstHaveABudget`; `TestPullsOfLargeResultsHaveABudget` |
| | A large read asks one region, and is not pulled late | `TestLargeReadAsksOneRegionAndIsPulledOnlyAtFirst` |
| | Two healthy result regions | `TestResultsComeFromTwoHealthyRegions` |
| | Early pull (`lacksResultSource`) | `TestResultIsPulledOnceWhenDueIfNoAskedReplicaIsHealthy` |
| | A re-stamp's margin and lead | `TestNewAttemptPassesTheSlotsThatAGroupHasClosedEarly` |
| | No margin from a long pause | `TestMarginFollowsLatenessAndDecays` |
| | Margin while starved; while a node is absent | `TestStarvedCoordinatorStampsWithMoreThanTheMaximumMargin`; `TestStampsGetAMarginWhileANodeIsAbsent` |
| | Stamping at the last moment | `TestStampsAreMultiplesOfThePeriod` |
| | A window shrinks gradually; reopens late and gradually | `TestWindowShrinksGraduallyAfterAStall`; `TestWindowReopensLateAndGraduallyWhileCallsAreRefused` |
| | The decision lag decays; it widens no congested window | `TestPartitionMayDrainAfterAStallOfDecisions`; `TestLateDecisionsDoNotWidenTheWindowOfACongestedGroup` |
| | A partition's delay must persist | `TestBriefDelayOfAPartitionCausesNoRefusal` |
| | The response window | `TestOnlyCallsWithLargeResponsesAreRefusedForThem` |
| `health` | The hold time; the factor of three | `TestNodeThatTrailsIsSlowUntilItHasKeptUpForTheHoldTime`; `TestOverloadOfAllReplicasMakesNoneSlow` |
| | A region excuses at most 100 ms | `TestRegionThatTrailsAsAWholeIsSlow` |
| | A group's past backlog excuses up to 120 ms | `TestLastReplicaToDrainItsGroupsBacklogIsSlowOnlyIfItStaysBehind` |
| | Queue delay as a measure of its own | `TestLateDecisionsOfAGroupDoNotHideTheQueueOfOneReplica` |
| | Stalls | `TestOnlyANodeThatStallsMostOfTheTimeAndMoreThanItsGroupIsSlow` |
| | An overdue heartbeat | `TestPausedNodeWithoutLocalPeersIsSlowBeforeItIsSilent` |
| | No view just after a pause | `TestResumedNodeFindsNoPeerSilentBeforeItHasReadItsSockets` |
| | 200 ms between proposals of an evaluator | `TestDisputedEvaluatorChangesRarely` |
| `network` | Lazy batches | `TestBatchWaitsForAnotherFrameOnlyWithSlackAndASecondRoute` |
| | Avoiding slow relays; preferring a known route | `TestRoutesAvoidTheColumnOfASlowRelay`; `TestBatchPrefersTheRouteThatIsKnownInFull` |
| | A neighbor broadcasts for a stalled node | `TestBatchOfAStalledNodeReachesAllReplicasInTimeOrNone` |
| | Subscriptions take two routes; results avoid the sender's column | `TestUrgentMessageTakesTwoRoutes`; `TestMessageUsesTheSendersColumnLast` |
| `execution` | Pulls cover two slots, and more after a useful answer (`widenPulls`) | `TestPullsCoverMoreSlotsOnlyAfterAUsefulAnswer` |
| | The first pull is local; old slots are pulled at once | `TestFirstPullAsksOnlyTheLocalReplica`; `TestReportsOfAnOldSlotArePulledAtOnce` |
| | A read is pulled from its result regions | `TestRegionsThatSkipAReadAreNotAskedForItsReport` |
| | Result from an unasked replica (`isResultSubstitute`) | `TestUnaskedReplicaSendsTheResultOfAWriteIfNoAskedOneIsHealthy` |
| | Local results for the standbys of a slow coordinator | `TestStandbysGetLocalResultsOnlyWhileTheCoordinatorIsSlow` |
| | Two substitutes; replay; no large copies | `TestReplicaSubscribesToTheNearestHealthyPeersOfASlowLocalReplica`; `TestSubscriberGetsRecentAndNewReportsUntilItsLeaseEnds`; `TestSubscriberGetsNoCopyOfALargeReport` |
| | Reports of high volume get one substitute, and only after a lag ([row-files.md](row-files.md#on-ten-machines)) | `TestReportsOfHighVolumeGetOneSubstituteAndOnlyAfterALag` |
| | Only busy partitions are shared; the delay before sharing | `TestAttemptsOfAQuietPartitionAreNotShared`; `TestChainIsSharedLateIfItsCounterpartyLagsAndAtOnceIfThatHasPassedIt` |
| | The share window; its extension; its timeout | `TestOlderTaskIsSharedAlthoughTheWindowIsFull`; `TestWindowIsLongerForTasksOfTheOldestSlots`; `TestChainThatStaysBlockedLeavesTheShareWindow` |
| | Sharing again after a stall | `TestOnlyProgressOfTheOldestChainPostponesResharing` |
| | A backlog that has spread | `TestWholeGroupIsCongestedOnlyByABacklogInManyColdQueues` |
| `evaluator` | The margin before a slot is forgotten | `TestEvaluatorDiscardsExactlyTheSlotsThatHealthyLocalReplicasHaveExecuted` |

`getSlowPathDelay` and the stall excuse were [replaced](overload.md#queueing-alone) before this survey.

## Suspected duplicates

Six simulator seeds each.

- **`isResultSubstitute` and `lacksResultSource`** looked like two answers to one fault. With both result sources paused at once, the slowest
  trade takes 2.15 to 2.26 round trips with both, and 2.42 to 2.49 with either or neither. The push serves the results that are made
  after the pause is known, and the pull those made before. Both stay.
- **Sharing a task as soon as its counterparty has passed its slot** lowers the median of hot trades from 1.05 to 1.03, and not the maximum.
