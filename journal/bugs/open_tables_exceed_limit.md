# A node with a few hundred tables exceeded its limit on open files

**Found by.** An independent, model-run test of the core.

**Symptom.** With a limit of 256 open files and 170 or more tables, a node exited soon after a start with `too many open files`. No data was lost.

**Cause.** The budget took Pebble's `MaxOpenFiles` for a bound. Pebble closes evicted tables in the background, through a queue of 100 per processor.
A pass over many tables opens them faster. With 4 processors and a close that takes 1 ms, 468 were open instead of 64.

**Fix.** `tableDescriptorLimiter` counts the descriptors of all tables. While they exceed the tables' share, a table closes its descriptor after a read
and reopens it for the next. Only reads in progress exceed the share. Waiting in `Open` was rejected, because iterators that each hold
several tables could block each other.

**Cost.** Two lock operations per read of a table, and an open and a close while the share is exceeded. Neither was timed.

**Test.** `storage.TestEvictedTablesCountAsOpenTables`. A server that was restarted every 10 s under load exited in 5 of 6 runs before the fix, and in 0 of 9 after it.
