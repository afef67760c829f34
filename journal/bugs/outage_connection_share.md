# Calls with many operations delayed the small calls of their Go client

**Found by** an independent, model-run test of the clients, in 5 of 5 runs. With 100 reads of 1,000 keys in flight to a failed group, a small put to a
healthy group took 690 to 824 ms instead of 20. [A connection's share](paused_reader_fills_call_pool.md) had lowered the number of such reads that a node accepts.

**Cause.** A node stops reading a stream while a call waits for memory, and gives calls over 8 KiB, with 160 bytes per operation, a smaller pool.
The client separated only requests from 60 KiB.

**Fix.** The client uses the node's estimate. Calls between the two sizes get connections of their own, since requests of megabytes would
delay them on those for large calls. The slowest put then took 23 ms.

**Cost.** A busy client has up to three connections to each node instead of two. The first version opened the third for a lone call
too, so that 10,000 clients exceeded a node's limit and `TestManyClientsLeaveRoomOnTheHeap` failed.

**Test.** `client.TestMediumCallsThatWaitForTheNodeDelayNoSmallCall`.
