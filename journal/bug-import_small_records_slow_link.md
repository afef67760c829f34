# An import of small records fails on a working link of 256 kbit/s (open)

**Found by** an independent, model-run test of import.

**Symptom.** An import of 5,000 records of 200 bytes exits 4 after 91 s at 32 kB/s. It also fails at 40 kB/s, and succeeds at 64 kB/s.
Values of 1 MB fail at 1 Mbit/s.

**Cause** (from the code). The window shrinks to one batch, but that keeps its 1,024 records, which take 6.7 s. The client's pong timeout closes
the connection first. On a slower link the attempt timeout of 10 s would end every attempt too.

**Options considered,** none of them built. Longer timeouts delay the detection of a failed node. Splitting a batch that has been sent requires
the revocation of its request ID first, and the batches queued behind it must be split as well. Starting with small batches would
change every load, and would help neither a link that slows later nor a value of 1 MB.

**Test.** `importer.TestLoadOfSmallRecordsFinishesOnALinkTooSlowForAFullBatch`, an expected failure. Its mock link has only the attempt timeout, so it uses 16 kB/s.
