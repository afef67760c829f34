# Restore

## Refusing clients

**Problem.** Interrupt a restore, write 32 of its keys and resume: all 32 writes were overwritten, and `status` said healthy.

The phase is part of the cluster identity, like the set below, so it is durable on every node and spreads by handshake. These races shaped it:

| race | remedy |
| --- | --- |
| A mistaken command closes a cluster in use. | A first check for keys precedes any change. |
| A call is in flight when a node closes, or has timed out with its stamp still ahead. | Each attempt carries the phase in which its call was admitted. Once all nodes are closed, every group's [gate](freeze.md) refuses the earlier phases. A second check follows, and a key cancels the restore. |
| A node returns with an old disk during the round, and asks peers that it has not reached. | Each round is repeated until it changes no node. |
| The last round reaches only some nodes, clients write there, and the command is run again. | The loaded groups are in the state, so it loads nothing. |
| A suspended or killed command's batch arrives after another has finished. | Batches carry the restore's ID, and a phase that admits nothing precedes the opening. |

Before the gates existed, each node waited until it had no call in flight and had decided 12 s past its last call without an outcome, or its
start. That rested on cluster time. The phase costs a restored cluster one byte in each program. The gates are raised only after every node
has the phase: otherwise the loss of the one disk that had it would leave all nodes with an epoch that the gates refuse.

## Retries across a restore

**Problem.** Commit `add {a}/n 1` with an ID, back up, restore, retry the ID: the counter was 2, because a backup holds rows and no
stored results. An ID may be up to 24 hours ahead of cluster time, so its age alone does not identify it as old.

These options were compared by argument; only the last was built.

| option | why not |
| --- | --- |
| Refuse IDs from before the new cluster's `init` | Misses every ID from a clock that is ahead. |
| Always refuse IDs up to 24 hours after the backup | Safe, but callers that use their own clock cannot write for a day after every restore. |
| Restore the stored results | Needs a write path into the result space and a stable result encoding. A restore usually takes longer than the five-minute window, so nearly all would be deleted on arrival. Existing backups have none. |
| Refuse up to the highest ID in the backup | One request from a clock that is 20 hours ahead blocks all other such callers for 20 hours. |
| **A time limit and a list of the later IDs** | Chosen. The list holds 1,024 IDs; beyond that the limit rises. |

A backup of the first release has no list. An old ID from a clock that is an hour ahead then equals, in every bit that the cluster
can test, a new ID made an hour later, so the only safe limit is 24 hours after the backup. The API reports the limit as its cluster
time until then, which keeps unchanged Go clients writable. Moving the real cluster time was rejected: it never moves back.

The set is part of the cluster identity, not of the replicated state. It only grows, `restore` stores it on every node, and each
handshake merges it, so a node with an old or empty disk learns it from its peers. A node admits no call before it has had a
handshake with a majority of some group. The check is at the API, so the protocol has no new case. A backup includes its
source's own set, which covers a second restore.
