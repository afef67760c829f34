# Strict reads without a local replica take up to 4.8 round trips

Open. While a local replica stays slow or is down, a coordinator puts 250 strict reads per second into the log, where they keep the contract. The others ask another region,
then a majority, then that region again, and enter the log after all if they have met a write. In the simulator, with 2,000 reads per second at one coordinator, the slowest took
4.0 round trips during a pause of 700 ms, and 4.8 with two slow disks. Writes and snapshot reads are not affected.

A larger budget would fix it, but [made an overload collapse](../reads-without-the-log.md#what-failed), and trades come first. The likely fix is to pass the whole call to a coordinator in
the other region, which costs one short round trip more than a healthy read.

Test: `simulation.TestManyStrictReadsKeepTheContractWithTwoSlowDisks`.
