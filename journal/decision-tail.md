# The slowest decisions on shared machines

## Problem

On 110 shared servers, `full_size_faults.toml` had a p99.99 of 3.12 while a region was down and 3.40 at its return, with idle hot accounts.
With four voters, a batch that is late at one is decided a hop later, and one that is late at two is excluded and costs its calls 2.5 to 2.9 round trips.
A hot account waits for every such decision, in any group.

## Where batches become late

In a run of 100 s on those servers, a node's late batches followed its own stalls of over 25 ms, with a correlation of 0.88: 21,967 at the worst node, and about 1,100 at a typical one.
The code assumed the opposite, since a server reads its sockets before it closes a slot. But the CPU that handles packets stalls too, while the process runs. Both routes of a batch end there, and begin there at its sender.

## Changes

None changes a rule of voting, a message or a format.

1. **A replica waits for its input.** From the send times of its frames, a node with 2,000 frames/s knows up to when its input has arrived. It closes no slot more than 6 ms beyond that, for up to 300 ms.
   A missing vote delays a decision no more than a NO does, and two of them exclude nothing.
2. **Both routes leave through neighbors.** After a gap of 10 ms in its input, a node of a cluster with four groups or more does not use its own column for 5 s.
   A relay drops a batch that was delayed at its sender and has too little time left. The call is then stamped again at once, instead of after a split vote.
   That replaces the handover there, whose one neighbor was a single point of failure. By arithmetic it costs a local copy of each batch, and up to 250 frames/s per node.
3. **A stalled voter is awaited for half a round trip, up to 75 ms, instead of 30** before a confirm is UNSURE. The worst server had 143 stalls over 25 ms, 18 over 55 and one over 100. The price is 45 ms more for a split vote during a long pause.
