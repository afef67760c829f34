# Short outages of a slow link stalled a catch-up

**Found by** an independent, model-run test of [the fix for partitions](bug-large_write_stalls_after_partition.md). With outages of 2.5 s on links of 1 Mbit/s, 2 of 6 catch-ups had not ended after 130 s.

**Cause.** Each outage ended the bulk connection, and with it the records in flight.

**Fix.** That connection now ends only when a dial of the primary one fails. Nine of ten runs then took 51 to 99 s. One, on a loaded host, still exceeded 130 s, and was not traced.

**Test.** `transport.TestBulkConnectionEndsOnlyOnceThePrimaryOneCannotBeDialed`.
