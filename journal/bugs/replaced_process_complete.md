# A replaced process counted as a complete disk

An independent, model-run test found it on real processes. A paused node was replaced, one more disk was lost, and the resumed process completed
a quorum in which no replica had an acknowledged commit.

**Cause.** As with [init](first_process_trusted.md) and [snapshots](snapshot_keeps_trust.md), a process judged its own standing. An incarnation
needs no peer, so its rank does not show which process last spoke for the replica.

## The rule

A process counts in a quorum only through the last admission of its own log, by a fence or a quorum of states, and only while no member knows of
a later admission of its replica. `init` is the admission before all others.

- **Trust.** An admitted incarnation is known to a majority, so each later admission has a higher one. Trust without an admission takes the lowest
  unused number, which is below those unless 36 random bits nearly coincide. Every trusted majority includes a replica that knows the later one.
- **Completeness** must outlast restarts, which do raise the counter. So replicas also log each region's *owner*, its latest admitted incarnation. A rebuild ends only
  once a majority of replicas other than its own has logged the claim: 2 of 2, or 3 of 4. Every quorum includes one of them that has lost no write.
  An empty disk also waits for that before it votes. A copy need not, because its replica counts as an old disk until then.
- **Presence.** A process that lost the ownership while it ran does not complete the quorum of all replicas. The checker found that it otherwise
  loses a commit together with one old disk of three. If that quorum is the only one left, the owner must return, or the process must be restarted.

Presence must outlast a snapshot, which replaces the protocol's state within one process. The first fix carried it over in the simulator, but the server passed
only trust, so the same loss remained possible after a snapshot. An independent, model-run test confirmed that on real processes. Both drivers now pass one `ordering.Standing`.

A process that has not been admitted since its start no longer counts as a complete disk either. Its presence [depends on when it started](restarted_process_counts.md).

Clearing completeness on any higher incarnation was rejected on paper. It misses a process that restarted unheard, and it lets the earlier process
clear the replacement's flag too, which stops the group for good.

**Cost.** An empty disk votes, and a rebuild ends, up to one round trip later. Announcements, states and log headers carry one more vector. Earlier logs read as having no owners.

**Tests.** The membership checker never let an earlier disk outrank a later one, and the simulator counted a running earlier process as an old disk.
`ordering.TestExhaustiveReplacement` drops both assumptions, and `TestReplacementCheckerDetectsShortcuts` requires it to find all three bugs.
The simulator scripts them in `replacement_test.go`; its [replacement seeds](../replacement-seeds.md) came later.
`replica.TestStandingOutlastsTheInstallationOfASnapshot` covers the server.
