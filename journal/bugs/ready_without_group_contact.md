# A node that heard nothing of a working group stayed ready

**Found by** `TestRandomBlockedLinks`, which then accepted it.

**Symptom.** The node passed `/readyz` and refused the requests of that group, while other nodes could have served them.

**Cause.** Heartbeats within a region carry the progress of the sender's group only. If no replica of the node's group had a link to the other group,
the node received the same messages as in that group's outage, during which it must stay ready.

**Fix.** A node that finds a group blocked and lacks paths to it sends a `FrontierRequest` to every peer that it hears, each 100 ms. A peer answers if it knows
of recent progress, also from such an answer. A node that can serve every group has a path to the asking node's group, so its knowledge arrives.
The answers decide only readiness and the refusal's text. Execution still treats the group as blocked, and defers its attempts.

The status of every group in every heartbeat would have been simpler, but grows with the square of the number of groups.

**Cost.** During the outage of a group, one message of a few bytes per peer and 100 ms, which joins another frame to a neighbor.

**No fix is possible** if no node that the node can reach hears the group: it receives exactly the messages of that group's crash. With two groups that
have no link between them, being unready would thus make every node unready in an outage. No node can serve both groups then. The first test of this bug
required unreadiness in that layout, and was replaced.

**Tests.** `simulation.TestNodeThatHearsNothingOfAWorkingGroupIsNotReady` relays through the region, the group and a direct link.
`TestRandomBlockedLinks` now excuses a ready node only if every node sees an outage. Both fail without the fix.
`TestOutageOfAWholeGroupLeavesTheOtherNodesReady` covers the opposite mistake.
`TestNodeThatCannotHearOfAWorkingGroupIsNotReady` shows the open case, and is expected to fail.
