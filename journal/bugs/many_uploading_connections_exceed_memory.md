# One slow upload on each of many connections exceeded the memory budget

**Found by** an independent, model-run test of [the bound on small uploads](unary_uploads_exceed_memory.md), in 3 of 3 runs. 10,000 connections took a node to about 1,400 MiB of a budget of 1,024.

**Cause.** The first message of each connection needed no reservation.

**Fix and tests.** No connection is exempt; see [the shared fix](slow_uploads_refuse_small_puts.md).
