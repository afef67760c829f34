# A claim that no peer had heard let a replaced process count

**Found by** a model-run reading of [the previous fix](stale_fence_claim.md), and reproduced in the simulator with correct clocks: 8 of 8 runs with three and five regions.

A node restarted behind a partition and was replaced. The earlier process reached the peers just long enough to get a fence. The replacement took a higher
incarnation and committed with one peer, the only one to hear its new claim. That peer returned with an old disk, and the earlier process completed the quorum of all replicas.

**Cause.** The earlier process knew that it was replaced, but its own claim ended that until it heard of a higher one. A complete disk votes before a majority has logged its claim.

**Fix.** A process that is replaced when it claims stays so until it is trusted, also across a snapshot. One that had ended a rebuild already did.

**Cost.** A process that a clock error makes take itself for replaced does so until it votes, and not only until it claims. No format changed.

**Test.** `simulation.TestUnheardClaimDoesNotAdmitAReplacedProcess`.
