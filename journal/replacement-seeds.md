# Seeds that replace a running process

Independent, model-run tests lost a commit seven times through [a replaced process](bugs/replaced_process_complete.md), and the simulator's seeds found none of those bugs. Their fault
counts the node as an old disk while both processes run, which forbids the second lost disk, and it gives both processes the same peers.

A separate range of seeds now has directed links per process, and counts lost writes as the guarantees do. A loss needs about six steps in one order, so the
order is fixed and each step is random. With the protocol unchanged, 50 earlier seeds kept their trace hashes.

| fix that was reverted | seeds up to the first failure | failures in 600 seeds |
| --- | --- | --- |
| [A later owner ends completeness](bugs/replaced_process_complete.md) | 3 | 83 |
| A replaced process is not present | 12 | 71 |
| Presence outlasts a snapshot | 9 | 4 |
| [The incarnation of init](bugs/first_process_trusted.md) | 99 | 5 |
| [The incarnation after a snapshot](bugs/snapshot_keeps_trust.md) | 27 | 3 |
| [The order of a start and a claim](bugs/restarted_process_counts.md) | 12 | 35 |
| The slot is published with the claim | 12 | 24 |
| [An own claim is ordered by its incarnation](bugs/stale_fence_claim.md) | 57 | 2 (22 in 3,000) |
| [A claim does not readmit](bugs/unheard_claim_readmits.md) | 605 | 0 (1 in 3,000) |

The uptime that began only with the node's identity was a bug of the server, which the simulator does not run.

The first version found [one new bug](bugs/claim_slot_errors.md) in 3 of 15,000 seeds. That and the last row are too rare for the 400 seeds of the tests, so scripts cover them.
With both fixes, 40,000 further seeds passed.

**What failed.** With interruptions at random times only, 600 seeds missed the outdated fence. Half of them now follow a step of the admission: cluster time, the claim or the first vote.
Counting a replaced process against the limit from its claim, and not from its first vote, forbade the histories of the last row.

**Not checked.** A claim of a replaced process makes its replacement's disk incomplete. If other replicas have lost writes up to the limit at that time, the group can lack a majority of complete disks, and
[stop](bugs/abandoned_claim_stops_group.md). About 9% of the seeds pass through such a state; they check that replicas agree, but require no recovery. The seeds have one group.
