# An import of small records fails on a working link of 256 kbit/s

**Found by** an independent, model-run test of import.

**Symptom.** An import of 5,000 records of 200 bytes exits 4 after 91 s at 32 kB/s. It also fails at 40 kB/s, and succeeds at 64 kB/s.
Values of 1 MB fail at 1 Mbit/s.

**Cause** (from the code). The window shrinks to one batch, but that keeps its 1,024 records, which take 6.7 s. The client's pong timeout closes
the connection first. On a slower link the attempt timeout of 10 s would end every attempt too.

**Options considered.** Longer timeouts delay the detection of a failed node. Splitting a batch that has been sent requires
the revocation of its request ID first, and the batches queued behind it must be split as well. Starting with small batches would
change every load, and would help neither a link that slows later nor a value of 1 MB.

**Fix.** A batch is sent in pieces that fit the window, down to 16 KiB. One that has timed out and no longer fits is first revoked, by overwriting [the fence](../import-fence.md).
A round of timeouts now quarters the part of the window that is in use. Halving its nominal size took too much of the 90 s, both for a single batch and on a link that turned slow.

Through a throttling proxy, the 5,000 records took 58 s at 40 kB/s, where the earlier code failed again, and 108 s at 16 kB/s. Values of 1 MB loaded at 180 kB/s and still failed at 125 kB/s.
That was first blamed on the node's limit of 10 s for 1 MiB, and documented as a limit. But the transfer takes only 8 s: the client's pong timeout, 3 s plus 5 s per MiB, ended it.
That timeout now allows 7 s per MiB. At 118 kB/s, which is 1 Mbit/s less TCP's headers, four values of 1 MB and of 1 MiB loaded in 35 s and 36 s; without the change both imports failed.

**Tests.** `importer.TestLoadOfSmallRecordsFinishesOnALinkTooSlowForAFullBatch`, `TestBatchThatTimesOutIsDividedOnlyOnceItCannotApply`, `TestLoadFinishesIfItsLinkTurnsSlow`; `client.TestTransferMayTakeLongerThanConnectionTimeout`.
