# Slow readers blocked small results

Found by an independent, model-run test. A read of 600 bytes was `OVERLOADED` beside four slow readers.

**Cause.** All results over 512 bytes shared one FIFO pool.

**Fix.** Results below 64 KiB have their own pool: 1/32 of the memory for clients, taken from the pool for calls. A write whose result was dropped also repeats a temporarily refused fetch until its timeout.

**Test.** `TestUnreadLargeResultDoesNotDelaySmallResults`, `TestDroppedResultIsFetchedAgainAfterRefusal`.
