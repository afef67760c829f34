# A difference stayed undecided after a majority had decided it

**Found by** an independent, model-run test of the scrubber's fixes, in 3 of 3 runs with one altered value. No release has it. Three of five replicas
differed without a majority. One of them crashed, the other two returned, and the wrong one was quarantined. Backups still failed, and the crashed replica later refused its snapshot.

**Cause.** Only a comparison of all its replicas ended a mismatch without a majority.

**Fix.** A later verdict of a majority also ends it, if that blames one of its replicas for the same span. A replica that returns before the blamed one is rebuilt applies the same rule.
Any further difference in that span is found by a later round.

**Test.** `scrub.TestLaterMajoritySettlesAMismatchThatNamesAnAbsentReplica`.
