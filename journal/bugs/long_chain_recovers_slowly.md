# A long chain recovers slowly with little memory (open)

**Found** during the fix for [unloaded chains](unloaded_chain_recovers_slowly.md), whose simulation still failed afterwards. Each region lacks one node,
and about 1,500 trades on four accounts wait for a group. Only availability is affected. Each figure is one simulated run.

| Build | 2 MiB of queues | 64 MiB |
| --- | --- | --- |
| 6c2f984, which unloads nothing | 14.6 s | 3.0 s |
| With preloading | 15.1 s | 1.1 s |
| The same, with unloading disabled | 13.4 s | |
| The same, with unloading and 8 MiB for the evaluator | 4.0 s | |
| As the previous row, with the sharing window of those 8 MiB | 2.7 s | |

**Causes.** The sharing window and the evaluator's memory are shares of the queues, and the last two rows show that they limit the recovery. The replicas
described their chains again about five times per second.

A task whose steps are evicted is not shared at all. With every second restored task evicted, the 4,000 transfers of `TestUnloadedChainResolvesManyAttemptsPerHop`
took 2,063 hops instead of 334.

**Tried.** Denying deferred slots the longer window of hot partitions gave 6.3 s. With four times the trades and the memory it gave 48 s instead of 10 s, so it was dropped.

**Reduced** by the [evaluator's new storage](../evaluator-cost.md), presumably because a repeated task takes no memory there. The delay remains with less memory.

| Queues | 64 MiB | 4 MiB | 2 MiB | 1 MiB | 512 KiB |
| --- | --- | --- | --- | --- | --- |
| Before, one seed | 0.85 s | 1.6 s | 7.9 s | 9.0 s | 11.0 s |
| After, three seeds | 0.94 to 0.99 s | 1.4 to 1.6 s | 1.3 to 2.7 s | 4.5 to 5.1 s | 8.1 to 8.3 s |

**Test.** `simulation.TestSmallQueuesDoNotDelayTheRecoveryOfAChain` is expected to fail. It requires both 2 MiB and 1 MiB to take at most twice as long as 64 MiB.
