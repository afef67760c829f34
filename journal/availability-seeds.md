# Seeds that require commits during their faults

Independent, model-run tests stopped a connected majority in five ways, four of them while a replica copied a snapshot. The simulator had found none. It required progress only after
its faults had ended, and its snapshots took at most a few hundred milliseconds.

**Choice.** A separate range of seeds has faults that last until a later step, and snapshots that end only in a step of their own. A model of the guarantees says when the group has a quorum. It derives trust
from the faults, because the status of a node would excuse the very bugs that keep a process untrusted. Adding the requirement to the other seeds was rejected: under their frame loss, clock errors and
queues of 16 KiB, the guarantees give no time by which a group commits.

The first version failed 11 of 43 seeds. With the five fixes, it found [a needed replica with one link](bugs/blocked_link_beside_copying_replica.md), [a stale confirmed time](bugs/unsynchronized_peer_stops_voter.md) and
[a rebuild that never began](bugs/stalled_source_prevents_snapshot.md).

**What failed.**

- The first check ended 5 s after the first commit, even if that was also the last. A group commits for a second on slots that it has already reserved, so three scripts passed without their fixes.
- A restart without downtime received the last frames of the stopped processes, and with them the state that a power loss erases.
- Two processes of a node repeat generations only if both reach every peer.
- One seed required a commit of three replicas that all needed a snapshot, while every current store was paused or stalled. The model now requires a working store that no majority has passed.

**Not required.** Commits through a member that has direct links to no majority of the regions, which admits no calls. Votes of a replica that is far behind and has no direct link to a current store.
