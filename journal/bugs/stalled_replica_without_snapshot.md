# A stalled replica never requested a snapshot

An independent, model-run test found it in the simulator. A replica of an idle group had an undecided batch in a slot whose records every peer had
deleted. It stayed behind for good.

**Cause.** A snapshot needs a peer that has applied more than this replica has queued. No backlog stops an idle replica, so it kept queueing live
slots beyond the one that it could not resolve, and no peer ever got ahead.

**Fix.** A stalled replica whose fetch no peer can serve holds its execution, as one with a deferred attempt already did. A peer then passes it.

**Test.** `catchup.TestStalledReplicaThatQueuesLiveSlotsGetsASnapshot`.
