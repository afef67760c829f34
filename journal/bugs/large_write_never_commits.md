# A write of 4 MB never committed on links of 100 Mbit/s

**Found by** an independent, model-run test of the core on links of limited rate.

**Symptom.** Every call ended with "6 attempts reached too few replicas in time", after putting 24 MB on each link. Another client's small
writes took up to 1.6 s or failed.

**Cause.** A stamp ignored the transfer time, and each new attempt queued behind the earlier ones on the connection that carries votes.

**Fix.** A call whose programs total 512 KiB or more is stamped again as a bulk call: on other connections, paced, and with a margin that
follows its size and doubles. All 5 writes then committed with 24 MB on the link in total, and small writes took up to 0.43 s (one run).
[A later fix](large_write_delays_votes.md) covers the first attempt.

**Test.** `TestLargeWriteIsStampedAgainWithTimeForItsTransfer`.
