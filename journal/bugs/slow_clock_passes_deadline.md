# An oscillator that was far off let a deadline pass late

**Found by** an independent, model-run replay of requests against the change feed, under clock faults.

**Symptom.** With one of three replicas down and one clock 8% to 25% slow, a snapshot read's "before T" held 334 to 487 ms after T. The limit is 250 ms.

**Cause.** A peer's offset comes from the minimum transit times of up to 4 s. While the clocks diverge, the minimum of one direction is outdated, so the slow node saw only part of its distance from the correct wall clock.

**Fix.** The outdated minimum lowers the measured round trip by twice that error. Below -50 ms, the peer's wall clock counts as missing in the confirmation. So does that of a peer that has been silent for 400 ms, if a majority is heard without it:
its last offset advances with the wrong oscillator, which the clock model showed after the first part of the fix. Cluster time itself is unchanged.

In the model, the largest confirmed error at rates of -25%, -8% and +25% fell from between 396 and 1,097 ms to under 193.

**What remains.** The true round trip hides an error of up to half its length plus 25 ms, so the manual adds that to a deadline's tolerance.

**Cost.** After a step of its monotonic clock by more than the round trips plus 50 ms, a node refuses conditions on time for up to 4 s.

**Test.** `clock.TestOscillatorThatIsFarOffConfirmsNoWrongTime`.
