# A crash before the comparison lets a copy outvote the correct replica

**Found by.** Simulator seeds that alter a stored value amid other faults, written with the [digests of effects](../effect-digests.md).

**Cause.** Digests are in memory. If the replicas that executed the first wrong write crash
before they have exchanged them, none knows of it. Nor does a replica compare the window that contains its applied slot at a start.
A third replica can copy the write from the wrong one. The two then differ from the correct replica at the next use of the key,
as an apparently independent majority. If the correct replica copies the write too, all agree and nothing is reported.

The former tracking of copies did not blame in the first case, because it distrusted every replica that had ever caught up until a complete pass. It missed the second too.

**Partial fix.** A difference without a majority was durable only after 2 s. It is now stored as soon as it is seen, and takes effect at the next start unless a verdict came first.
Of 2,000 seeds, those that stop a correct replica fell from 7 to 3, and those that report nothing from 9 to 4.

**Options.** Distrusting each replica that has crashed until a complete pass would leave a wrong one serving for days after a power loss.
Recomputing the last digests from the stored records at each start would cover a quick restart. It would not cover a correct replica that returns
after the others have dropped those digests.

**Fix.** The store keeps a [running sum](../effect-digests.md#the-running-sum) of all effects. It was first rejected because it cannot show where the histories parted.
It need not: it only has to keep replicas with different histories from judging each other. That leaves [a write that all replicas copy](wrong_write_is_copied_by_every_replica.md).

**Test.** `simulation.TestCrashBeforeTheComparisonOutvotesNoReplica`, and `TestNoCorrectReplicaIsStoppedUnderFaults`, which no longer excuses a crash.
