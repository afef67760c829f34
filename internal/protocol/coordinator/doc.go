// Package coordinator is the role that admits calls, stamps their attempts with a future
// slot and turns the replicas' results into replies.
//
// # Stamping
//
// Every 4 ms, the coordinator stamps a batch with the current time plus a headroom: the measured delay to the farthest replica, 1.25 times
// its jitter, and a few milliseconds for the local hops. A replica closes a slot by its own clock and waits for no coordinator.
//
//   - Margins are paid by the late. A replica answers a late batch with a notice, and that coordinator adds the lateness to its own
//     headroom, with a half-life of 1 s. A starved coordinator adds half the longest delay. While any node is down or not active, one late
//     replica would cost the fast quorum, so every coordinator adds at least a sixth of it.
//   - A late batch stays in its region. One that can no longer reach the farthest replica in time is dropped and stamped again. A node that
//     has just stalled leaves the broadcast, and this check, to a healthy neighbor, unless that does not acknowledge the batch within about
//     7 ms.
//   - Re-stamping. A batch that is late at one replica is outvoted and keeps its slot. After two notices from one group, one from a bare
//     majority, or a split vote that its region has seen, the coordinator stamps its calls again without waiting for the decision. An
//     excluded attempt has no effect, and a second included one is a duplicate.
//   - Close delay. A region may close its slots slightly late if that shortens other regions' headroom by more than it delays their
//     decisions. Group 0 derives this from the round-trip matrix.
//
// # Reads
//
// The local replica of each group reports its keys as of the end of a delivered slot, and since which slot that report has held. It waits
// only for earlier unresolved writes to those partitions, and no write waits for it. The coordinator evaluates the read at a slot that all
// reports include, and asks again if there is none. That slot is:
//
//   - snapshot: Any within its bounds. If a write is overdue, or one replica has stopped, that is an earlier one than the replicas have delivered.
//   - strict, of one partition: At least the bound: the highest slot that two of a majority of the group have voted in, or one has
//     confirmed, after the read arrived. Only trusted voters that know the same incarnations and owners count. One request serves all
//     waiting reads. The slot is also at least that which had ended at the read's arrival.
//   - strict, of several: It takes its reports first and then its bounds, and checks that the reports still hold there. Slot order alone
//     would not respect real time (journal/reads-without-the-log.md).
//
// A strict read becomes an attempt if that check fails, which the replica foresees from the batches that arrive. So does one that tests the
// time, names a system row, or reads over 256 KiB in a group; only its own region loads such large values. If the local replica is slow
// and answers no probe within 40 ms, or is silent when those batches have arrived, 250 reads per second and coordinator become attempts, and
// the rest ask the nearest healthy ones. From version 6, the standby gets the results of small logged reads, as it does those of writes.
//
// Reads use the capacity that writes leave. A read that exceeds one of these limits waits, and is refused at once after another has waited
// in vain:
//
//   - None starts while a group of its own refuses calls. While one is only congested, they get an eighth of the rate at which its attempts end.
//   - A replica echoes each message of reads. While the least echo of 100 ms is 20 ms late, the coordinator starts 80% as many reads of
//     that group as end.
//   - A replica halves its window of loads for reads, down to 32 keys, while one of those takes over 60 ms, or one for an attempt over 30
//     ms.
//
// # Admission
//
// Each coordinator limits its calls in flight per group and per congested partition, by the state of that resource:
//
//   - Not congested: One and a half times the limit below, and at least an equal share of the group's budget for bursts: 3,072 calls plus
//     the load that it has sustained for 1.5 s. While that budget is unused, one coordinator may have 6,144 calls. A hedge may exceed the limit
//     unless a burst uses half of the budget, and is refused while a busy group is 200 ms late.
//   - Most replicas have a queue delay of over 130 ms or a lag of over 530 ms, or their backlog has spread beyond the hot partitions: Its
//     completion rate times the usual latency plus 170 ms, and up to 600 ms more while a group's votes are slow. Hedges are refused, and so
//     is a call that cannot finish.
//   - Any group is 400 ms late and does not advance: The overdue calls of each group get a quarter of its queue memory, since they may stay
//     there for a whole outage. Requests for the late group get a quarter of that.
//   - Late by 800 ms plus four round trips: Everything is refused, because it would hold partitions in healthy groups. If the group
//     keeps deciding, as with slow fsyncs, a call whose timeout is long enough is admitted.
//
// A partition's delay counts from the decision of the slowest group and beyond the backlog of a stall, and must persist for 100 ms. A call
// waits at a full limit for half of its timeout, at most 750 ms, and only while it can still finish, so the backlog of a stall causes no
// refusal. Once a wait of 400 ms or more has expired, the limit refuses its queue, all hedges and the calls that would wait, keeps its last
// quarter for writes, and grows only with its completion rate. That ends a second after its last refusal. Hedges and bulk calls never wait.
// A refusal carries a retry-after time. Pulls and re-stamps have budgets, and stop for a congested group. An excluded attempt, and a first
// one that was dropped, are replaced without one.
//
// # Read allowances
//
// A small request can read, rewrite and return megabytes, so each attempt states how many bytes it may read in a group. A coordinator's
// calls in flight to a group share 44 MiB at the default memory budget, and each gets at least 16 KiB. A group in which the values, scans
// or stored result exceed the allowance excludes the attempt and reports the size; a value counts once for each get that returns it. The
// call then waits until it can reserve that, out of 22 MiB per group, and is stamped again. The coordinators divide both: each gets an
// equal share, or its fraction of the group's load up to a fifth. The call is OVERLOADED if its timeout ends first, or if 1,024 others
// wait. Such attempts use up none of its retries. A call whose result the API has dropped for lack of memory goes first, and for 500 ms
// after that of a write, the calls with a get or scan stay in the queue, since their results would be dropped too.
//
// Allowances do not bound the backlog of a lagging replica. While its unwritten results fill the memory, an attempt whose result would
// exceed its inputs waits for the store's writes, oldest first.
//
// # Bulk calls
//
// Import, restore and the benchmark's loader send the gRPC metadata forestamp-priority: bulk. Such a write to one group trades latency for
// throughput. It has memory of its own in the API, and its batch takes one route to each replica, on connections that carry no votes, with
// a stamp that leaves time for the transfer. Any batch of 256 KiB or more crosses regions on those connections, and its call becomes a bulk
// call if it must be stamped again after attempts that total 512 KiB.
//
// Each replica acknowledges a bulk batch with its load, and the coordinator keeps a window for each group. The window follows the slowest
// link and the fullest replica, so a load leaves no replica behind. While a replica also receives ordinary batches, it counts as full at
// about a third of the usual memory, or at 40 ms of execution lag.
package coordinator
