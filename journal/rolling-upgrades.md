# Rolling upgrades

**Problem.** Each of the first four releases needed a full stop. The hello and every frame required equal versions, a store took the new
format at its first flush, and so a backup was the only way back. An exchange cannot stop for every release.

**Choice.** A release supports a range of versions, and every node writes the cluster's *active* version: frames, log chunks, records and
the store. Only `forestamp upgrade finalize` raises that. What a request means is selected by flags of its program, which a coordinator
sets only once `Request.GetRequiredVersion` is active; so replicas of different releases execute alike, and so does a replayed log.

## How the version rises

| Option | Outcome |
| --- | --- |
| Each connection negotiates its version | Rejected. Batches and records are relayed, logged and served to third nodes, so a pair cannot decide for itself. |
| It rises by itself once all nodes run the later release | Rejected. The last restart would end the chance to roll back, just when the release first carries all load. |
| Ask every node for its release, then write the state | Rejected. Any number of nodes can roll back between the answer and the write, and a majority of a group then cannot start. |
| A pending version in the cluster state, which each node acknowledges | It works, but has a third state, and needs a rule for who clears it. |
| **A durable promise on each node, bound to the epoch of the state** | Chosen. The write succeeds only at that epoch, so a later epoch settles every promise. To cancel is to change the state in any way. |

A node coordinates, not the command, which can therefore be interrupted. If that node stops too, the others cancel after 25 s; the
timer decides only how soon. A node that is down blocks finalize: leaving it out would let it return with a release that cannot join.

**A wrong first guess** was that the promises of all members suffice. An empty disk with the earlier release can replace a member
after its promise, and connect to a peer that has not promised yet. A second round of queries finds that, but fails if any node stops in
between, which strands that node with its promise. So a node instead refuses to promise while its last handshake with any peer showed an
earlier release, and refuses such peers afterwards.

`upgrade.TestNoEarlierReleaseTakesPartOnceTheVersionIsActive` visits all 354,394 states of two nodes, two commands, three epochs, restarts in either
release, a lost disk and stale states. It detects the omission of each of seven rules. The simulator runs only one release.

**Cost.** A node that stops with the promise of an attempt that is then canceled must start the later release once before it can roll
back. The earlier release could ask its peers instead, but must not open the store until it knows, which needs a server without storage.
That node refuses peers that have rolled back, so at first it never learned of the cancellation if all had: a tester found it stuck for good. The
handshake therefore carries the epoch, and a peer cancels an attempt that it knows only from a refused handshake.
The window is the two round trips of an attempt, or 25 s if its coordinator stops.

## Unknown data

A message of an unknown kind is skipped, by a relay too. Forwarding it unread was not built: a kind that must arrive is sent only in a
version that all nodes support. A frame, log chunk, record or store of an unsupported version is an error.

## The test

A test against the previous release would show nothing until there are two releases with this mechanism, and a build that differs only in
its name cannot fail. `compatibility.TestRollingUpgradeAndRollbackFailNoCall` therefore builds the next version through a source overlay: a
higher `wire.MaxVersion`, another encoding of a header field, and a request that needs that version. It failed, as it must, with each of three
planted bugs: records written in `MaxVersion`, a store migrated at its start, and no gate.

## For the next version

1. Raise `wire.MaxVersion`, and make each new encoding depend on the version that its encoder is given.
2. Return the version from `Request.GetRequiredVersion` for each new field, and give its semantics a flag of the program.
3. Start a migration of the store only from `storage.Options.GetActiveVersion`.
4. Raise `wire.MinVersion` only in a release whose notes require an upgrade through the previous one. `init` and an empty disk start at
   `cluster.FirstVersion`, so they must first learn to start higher.
