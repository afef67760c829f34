# Membership without clocks

## The problem

The fourth release let "every replica, a majority of them with complete disks" form a quorum. That recovers a group from one empty disk and one restart.
But a process that restarted behind a partition, and was replaced there, has the same log and messages as one that starts on an empty disk after the replacement is gone
([the two histories](bugs/restarted_process_counts.md)). The release told them apart by clocks: slots and ages of claims, renewals, and a wait of 750 ms. A series of fixes
in `bugs/` each closed one history, and four issues stayed open: two lost a commit, and two stopped a group.

An explicit-state model of the rules then found a third loss, with five regions and exact clocks. Any three peers confirmed a claim, so two replacements confirmed
each other. Only two replicas with intact disks then held each claim. After one of those returned with an old disk, it formed "four complete disks" with the two originals
and the replica that had heard nothing. The checker and the seeds had missed it, because they replaced one running process at a time.

| Reproduction | Fourth release | Now |
| --- | --- | --- |
| Simulator, 3 script seeds and 10 partition times | 16 of 30 runs lose the commit | 0 of 30 |
| Real processes, `faulttest.TestCommitOfTwoConcurrentReplacementsSurvivesAnOldDisk` | 3 of 3 read the old value | Passes |

## Options

| Option | Result |
| --- | --- |
| More comparisons of clocks | Even an oracle of exact clocks loses a commit in the model. |
| A static ID for each disk | Loses a commit: a copy shares the ID of its original. |
| Never count an incomplete disk | Safe, but one lost disk and one restart stop three regions for good. |
| Never readmit a retired disk | Every old disk would need an operator. Retirement already keeps it out of quorums. |
| An attestation that ends with any restart | Safe in the model, but it cannot be given in advance, so a power loss during a rebuild would always need an operator. |
| An attestation as a start flag | A supervisor would repeat it, and so attest a process that was replaced meanwhile. |
| **One predicate for both rounds, and a durable attestation** | Chosen. [Guarantees](../docs/guarantees.md#fault-model) has the rule. |

The model found no violation of the chosen rule in 28.9 million states with three regions and 6 starts, and 40.6 million with five regions and 4 starts. That is no proof.
It also showed that the documented fault model was wrong: it stopped counting an old copy that keeps running after its replacement. Three such copies form a quorum that
resembles a power loss under any rule, so the text changed.

## Cost

- A group waits for an operator with one incomplete disk of three, or two of five, if another replica is untrusted before they vote. "Stop all, wipe one of three, start all" is such a state.
- A complete disk needs its quorum for one more round trip after a start. In exchange no start waits 750 ms.

## What changed after the first prototype

- **Trust hid the disk.** The prototype's statuses made "trusted" imply "complete". The check for `--accept-data-loss` would then have counted a peer that votes but is still
  rebuilding, and a power loss would have left one complete disk of three without anyone having accepted that. There are now seven statuses, which also lets a node tell by itself
  whether attestations would give a quorum.
- **An incarnation is not enough to name a process's knowledge.** Another disk's claim with a lower incarnation ends an attestation without changing the incarnation. A delayed call
  would have renewed it, so the call also names the owner.
- **The simulated operator attested whenever a group had stopped,** which would hide any bug that stops a group. It now derives from the history whether the state permits waiting.
- **Seed 1000002006540 stalled,** 1 of the first 12,000. One disk of three was an old copy and not yet rebuilt when a replaced process of another node was readmitted. The simulator then destroyed
  that node's newer directory, which held the only copy of a batch. No answer was wrong: all three replicas waited for the batch. That is two lost disks of three, so the simulator now keeps the
  newer directory in this case. The command cannot detect it, since an old copy counts as complete.

## Tests

`membership.TestReplacementCheckerDetectsShortcuts` plants 13 changes of the rule, and the exhaustive checker finds a lost commit for each.

The first extension of the seeds found neither "any peer confirms" nor "no second round" in 1,000 seeds. Each step deviated from the losing order with a probability of up to a half, and
frames in flight told a rolled-back disk the claim that it had forgotten. A quarter of the seeds now omit the deviations. They find the first bug in 4 of 1,318 seeds, and the second in 4 of 65.

20,000 replacement seeds from 1000004000000 then passed, with 4,476 concurrent replacements and 7,604 attestations.
