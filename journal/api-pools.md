# The API's pools, or two traffic classes

**Problem.** The API has 13 memory pools, a part for reads and shares per connection, most of them added for one bug each. Five known issues about large messages and
clients remained. The guess was that they come from the pools, and that two classes would close them with less code.

**The proposal.** One size threshold, and four pools: small and large, for requests and for results. A cap per connection and one transfer deadline replace
revocation, split messages, the pool for slow uploads and the eviction of readers.

**Choice.** The pools stay. The proposal closes one of the five issues, by reopening a fixed bug. Three direct fixes were made instead.

## What it would close

| Issue | Cause | With two classes | Done instead |
| --- | --- | --- | --- |
| [A refusal comes after `timeoutMs`](bugs/large_message_late_refusal.md) | The timeout is the last field of a message that is held back | Stays, unless no message waits | Nothing |
| [A large message delays its stream](bugs/large_message_delays_stream.md) | A gRPC stream is ordered | Stays | The Python client has separate streams for large requests |
| [Small calls hide a stalled stream](bugs/distant_connection_keeps_unread_replies.md) | The eviction took the socket for busy | Holds for every stalled client | Fixed |
| [A reader behind a proxy is evicted](bugs/distant_reader_loses_connection.md) | Its round trip is unknown | Closed, since nobody is evicted | Nothing |
| [Concurrent replies outlast one timeout](bugs/distant_reader_loses_connection.md) | They share a window | Stays, with one deadline | Fixed, unless calls wait for memory |

The other issues of large messages are in the links between nodes, which the API's pools do not touch.

## What each mechanism does

The redesign was not built. Single mechanisms were switched off in a copy of d5c3e657, and the package's tests run once each. Line counts are of that commit, whose package has 2,642 without tests.

| Removed | Lines saved | Result |
| --- | --- | --- |
| Eviction of readers | 92, and about 110 for progress and socket state | Two or four paused clients make the large reads of others `OVERLOADED`: both tests of that fail. The test with a proxy passes. |
| The wait for message memory, with `waiting` added to `largeMessages` | About 30 | Of 60 concurrent puts of 1 MiB through the Go client to `forestamp dev`, 19, 31 and 28 failed, against 0, 0 and 0 in alternating runs. The released manual promises that wait. |
| `mediumMessages`, into `largeMessages` | About 8 | A put of 150 KiB waits behind those of 1 MiB: `TestWaitingLargeMessageDoesNotDelayMediumMessages` fails. |
| `conversions`, into `largeMessages` | 2 | Deadlock: an HTTP request waits for the pool that it holds. |
| `smallResults`, into `results` | About 15 | One unread large result blocks small ones: `TestUnreadLargeResultDoesNotDelaySmallResults` and `TestPausedClientsLeaveMemoryForOthers` fail. |
| The node-wide `reads` or `largeCalls` | 2 each | All tests passed, but only because none covered them. Without them, a few connections take all memory for small writes. They have a test now. |
| `slowUploads` | About 45 | No verdict, because a test helper needs the pool. [Earlier figures](bugs/large_message_late_refusal.md): one slow upload blocked large puts for 12.5 s. |
| Revocation and split messages, with `smallUploads` and `streamUploads` | 184, and about 45 in `small_upload.go` | Not run. [Earlier figures](bugs/slow_uploads_refuse_small_puts.md): slow uploads caused refusals of others' puts, or took 1,400 MiB of a budget of 1,024. |
| The two pools for bulk calls | About 20 | Not run. A load keeps them full by design, so other calls would wait behind it. |

That is about 550 lines, before the new design's own. No two pools are equivalent: each pair differs in who may wait for it, or in whether its memory can be revoked.

## The late refusal

It has no small fix. Its test passes if a waiting message is read into spare memory, but that is only a larger pool, and the issue returns when that is full. Refusing at once is the second row above.
The clients could encode the timeout first, but both have their own timer already, and generated encoders write the fields in the order of their numbers. A gRPC deadline ends the wait of a single call.

## Remaining gap

Reads and large calls may each take 3/4 of the pool for calls, so an overload of both at once could take all of it from small writes. They [now share 7/8](bugs/reads_and_large_calls_refuse_writes.md).
