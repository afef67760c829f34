# A replaced process claimed with an outdated fence, and counted again

**Found by** an independent, model-run test of the core, on real processes with correct clocks: 5 of 5 runs with five regions, and 4 of 4 with three.

A node restarted and paused while its fence was in flight. It was replaced, the replacement committed with one peer, and that peer returned with an
old disk. The earlier process continued, read its fence, and completed the quorum of all replicas without the commit. A cut-off peer that relays
an old acknowledgement does the same without a pause.

**Cause.** [The order of two processes](restarted_process_counts.md) took the time of a process's own claim as that of its admission. The messages
behind a claim can be arbitrarily old, so the earlier process seemed to follow its replacement.

**Fix.** A process remembers the incarnation of its last claim, also across a snapshot. A majority knew that incarnation when it gave the fence, so a higher owner
was admitted afterwards, and the process then counts as replaced. This reads no clock. Only a process that has not claimed still compares its start with the owner's slot.

**Cost.** None is expected without two processes of one node. No format changed.

**Test.** `simulation.TestClaimWithAnOutdatedFenceCountsInNoQuorum` loses the commit in four of its eight cases without the fix.
