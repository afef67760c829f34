# A paused peer dated a renewed claim too late

**Found by** an independent, model-run test of [renewals](minority_claim_admits_replaced_process.md), in 4 of 4 runs. A rebuilding node restarted with an empty disk while one peer was down and the other paused.
It took itself for replaced, and its group waited until it was restarted again.

**Cause.** The peer dated each renewal by its receipt, which followed the pause.

**Fix.** A renewal lowers the age by the difference between its slot and the previous one. No delay and no constant offset affects that.

**Cost.** Renewals have no effect while the owner's clocks are behind their earlier readings.

**Test.** `ordering.TestRenewalThatAPausedPeerReadsLateDoesNotExcludeTheNextProcess`.
