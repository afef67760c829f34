# Cluster time returned to the start of an outage

After a crash of all nodes, a snapshot read with `max_staleness_ms` 100 returned a commit time that was 4.7 s old, and a staleness of 98 ms. Polling `GetNode`
showed the cause in most restarts of five regions: for about 100 ms, the cluster time of several nodes was that of the last decided slot. Slots were decided at that time too,
so a condition on time could hold for a deadline that had passed during the outage.

A replica is active as soon as it hears a majority that needs it, and an active one ignored the clocks of peers that were still joining. It thus measured a majority
of links but no majority of wall clocks, and started its base clock at the decided slots. A peer that had only three base clocks followed the lowest.

A replica now ignores those clocks only once it is synchronized. Seven further restarts had no such interval. Restarts in the simulator did not reproduce the fault,
so the test delays the heartbeats to the first active replica.
