# An oscillator that was far off let a deadline pass late

**Found by** an independent, model-run replay of requests against the change feed, under clock faults.

**Symptom.** With one of three replicas down and one clock 8% to 25% slow, a snapshot read's "before T" held 334 to 487 ms after T. The limit is 250 ms.

**Cause.** A peer's offset comes from the minimum transit times of up to 4 s. While the clocks diverge, the minimum of one direction is outdated, so the slow node saw only part of its distance from the correct wall clock.

**Fix.** The outdated minimum lowers the measured round trip by twice that error. Below -50 ms, the peer's wall clock counts as missing in the confirmation. So does that of a peer that has been silent for 400 ms, if a majority is heard without it:
its last offset advances with the wrong oscillator, which the clock model showed after the first part of the fix. Cluster time itself is unchanged.

In the model, the largest confirmed error at rates of -25%, -8% and +25% fell from between 396 and 1,097 ms to under 193.

**Second fix.** The true round trip still hid an error of up to half its length plus 25 ms, which the manual then added to a deadline's tolerance. On round trips of 350 to 400 ms, the model confirmed a time up to 419 ms from the other clocks.
A wrong rate shows as a change of the transit time, so the check must now also hold with each offset moved by three quarters of that change. At eight rates from -15% to +15%, with 21 seeds, the largest distance is 244 ms, and the manual's addition is gone.

A first version compared the moved offsets with the target of cluster time, which a fast oscillator outruns, and still confirmed 384 ms. Two thirds of the change left up to 254 ms with 3 of 10 seeds.
Like a step, a rate that has just changed is unknown until the next heartbeat arrives.

**Cost.** After a step of its monotonic clock by more than the round trips plus 50 ms, a node refuses conditions on time for up to 4 s.
A change of most links' delays looks like a wrong rate, and has that effect for up to 8 s. With clocks 100 ms apart, the model tolerated 100 ms in each direction and not 200.

**Tests.** `clock.TestOscillatorThatIsFarOffConfirmsNoWrongTime` and `clock.TestWrongRateOnLongLinksWidensNoTolerance`.
