# Slow fsyncs shrank the windows below the load

**Found by** a run of `peak_faults.toml`, which refused 32,135 trades during two seconds in which the shared disk took up to 490 ms for an fsync. In the simulator, fsyncs of 300 ms at half of the capacity
left 3,304 to 4,909 of 18,000 trades without a result, although a trade takes 0.8 s of its 1.5.

**Cause.** A lag of 530 ms makes a group congested, and its window then allowed for the latency without faults plus 170 ms. No smaller window shortens an fsync, so the completion rate fell, and the window with it.
The [budget of an outage](stall_near_capacity.md#near-the-capacity) refused the rest.

**Fix.** While a group's votes are over 400 ms late, the windows allow for that lag, up to 600 ms. Eleven of twelve seeds then have a result for every trade, and one lacks 54.

**Tried.**

- The same only for `View.SlowGroups`, which takes a second to list a group: 180 to 879 trades had no result, because waits had expired by then.
- Allowing also for the time that a replica waits for its reads. With contended disks, 3 of 8 seeds had refusals instead of 4. Reads of 50 to 200 ms alone refused nothing at 4,000 trades/s, with it or without. It was removed.

**Cost.** Under an overload of the vote log itself, admitted calls may wait up to 600 ms longer. That was not measured.

**Tests.** `simulation.TestSlowSyncsOfAllDisksRefuseNothing`, and `TestContendedDisksCauseNoRefusal`, in which 88 to 1,936 calls had been refused in eight seeds.
