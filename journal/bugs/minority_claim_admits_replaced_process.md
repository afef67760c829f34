# A process that started between a claim and its admission still counted

**Found by** an independent, model-run test of [the previous fix](late_claim_admits_replaced_process.md), in 4 of 4 runs with correct clocks. Only one peer heard a replacement's claim.
The original then restarted behind a partition, 10 s before a majority logged that claim. It later completed the quorum of all replicas with an old disk, and a commit was lost.

**Cause.** Both comparisons used the time of the claim, but the admission and the end of the rebuild can be any time later.

**Fix.** An owner renews the time of its claim in each announcement until its rebuild ends. Peers subtract the rise of its slot from the age, and log both within 250 ms even if they cast no ballot.
A renewal is dated 2 s back, so that one in flight does not exclude a node that is emptied and restarted during its rebuild.

**What remains.** A peer that is cut off keeps the last time that it heard. If all that heard a later one lose their writes, a process that started in between still counts.
To exclude it, the end of every rebuild would have to wait for a majority of the other replicas, which with three regions is all of them. That history was at first taken to exceed
the limit on lost writes, but it is [an open bug](start_during_rebuild_counts.md).

**Cost.** The clock errors that [exclude a process wrongly](clock_error_excludes_process.md) now count from the end of its predecessor's rebuild.

**Test.** `simulation.TestStartBetweenAClaimAndItsAdmissionExcludesTheEarlierProcess`.
