# A strict read has a lower position than a write that was acknowledged before it

**Fixed.** **Found by** a model-run test of reads with real processes. With one clock, 33 to 38 of 40 strict reads of an idle group had a lower position than the preceding write to another group.
A client that passed its last position as `minPosition`, as the manual advised, then missed its own write.

**Cause.** A read outside the log took its slot from its own groups, and an idle group closes slots only every 100 ms.

**Fix.** A write is acknowledged after the end of its slot, so a strict read also waits for the slot that had ended when it arrived. A replica that gets a bound request closes that slot within 4 ms. No message has changed;
with replicas of the previous release the read waits up to 100 ms longer.

Under clock error two unrelated transactions can still have positions against real time. Only a wait for the largest possible error, or a message to every group, would prevent that. The manual therefore tells clients to keep their highest position.

**Cost.** A strict read of an idle group now needs one round of votes, with its fsync, beside the round trip for its bound. A group that gets only strict reads votes as often as a busy one, up to every 4 ms.
In the simulator, the median of 1,000 reads per second on otherwise idle groups is 0.75 round trips.

**Not chosen.** Reporting a later position without closing its slot: a write may still be included below it, so a replay by position would differ.

**Test.** `simulation.TestPositionOfAStrictReadFollowsEveryAcknowledgedWrite`.
