// Package report presents the result of a benchmark as JSON, text and HTML.
//
// # Fields
//
// JSON has no infinity, so an infinite ratio is 1e308. Times in the report count from time 0.
//
//   - ok, invariants_ok, invariants, checks: The verdicts. An invariant with not_verified fails; one with a limitation holds as far as it
//     was checked.
//   - created_at: When the run ended.
//   - latency_checked: Whether any check limits a ratio or has a deadline. If none does, the verdict says so.
//   - duration_s, planned_duration_s: The mean measured length of a run, which all rates use, and that of the scenario. They differ after
//     an abort.
//   - regions: Per region, for trades: count, late_count (ratio above 2.5), p50_ratio to max_ratio, and counts of each outcome and of
//     hedged, retried, re-stamped, remote and fast-path results. reads has the same for reads.
//   - trades, reads: The same over all regions.
//   - seconds: The same for the trades of each second, with their mean breakdown and late_causes, the servers with the largest lags, and
//     server_counters. The text shows the 100 worst seconds.
//   - late_causes, slowest_causes: The late trades, and the slowest 0.01% of all trades, by cause. Trades without a result are the slowest,
//     the earliest first.
//   - servers: Per server: cpu_cores, peak_rss_mib, mean and maximum lags and headroom, its shares of the late and slowest trades, and the
//     increase of its counters and Prometheus metrics.
//   - per_trade: Sums over all servers per completed trade: frames, peer_bytes, cross_region_bytes, allocations, allocated_bytes,
//     disk_bytes (compactions included) and protocol counters.
//   - completed_per_s: Commits and rejections per second.
//   - server_cpu_us_per_trade, server_peak_rss_mib: CPU time of all servers during the load per completed trade; the largest process since
//     its start.
//   - fast_path_fraction, restamped_fraction, remote_result_fraction: Completed trades that were decided in one phase, stamped more than
//     once, or answered by another region.
//   - generator_lateness, generator_cpu_us_per_trade, host: How late the generator sent requests, and what it cost. host.other_cores shows
//     whether other work disturbed the run. host covers the cores of the affinity mask.
//   - breakdowns, slow_episodes, slowest_trades: The parts of the latency: means, the ten highest peaks, and the 500 slowest trades with a
//     result.
//   - failed_episodes: The periods with trades without a result. Like a peak, each names all events that overlap it, which need not be its
//     cause.
//   - server_counters: The servers' protocol counters during the load, summed.
//
// The parts of a latency, each from one event to another, are:
//
//   - generator: The scheduled arrival, the submission to the client.
//   - headroom: The stamping of the attempt, the end of its slot.
//   - votes: The end of the slot, its decision at the replica that sent the result. This includes that replica's fsync.
//   - execution: The decision, that replica's own report.
//   - reports: Its own report, the last report of another group.
//   - hedge: The client's delay before a hedge, as far as the other parts leave room for it.
//   - other: The rest: local hops, queues in the client and the coordinator, and earlier attempts.
//
// The benchmark reads each server's status twice a second, so it can miss a shorter lag, and its metrics every 10 s. A killed process's
// counts since the last reading are lost.
//
// # Causes
//
// A trade's cause is the part of its latency that most exceeds the 10th percentile of that part in its region.
//
//   - generator_late, headroom, vote_wait, execution_queue, report_wait: The part of that name.
//   - log_sync: The vote wait, if the last fsync of the answering replica took a quarter of its excess. The table by second has the longest
//     fsync.
//   - retried, restamped, hedged, remote_result: The rest (hedge and other), and the first of these that happened to the trade. A
//     re-stamp's longer headroom counts toward the rest.
//   - coordinator: The rest, without any of those: the trade waited in the coordinator, in the client or between them.
//   - no_result: The trade was refused, timed out or was not sent.
//
// A server's coordinator share is the fraction of a set of trades that the client sent to it first. Its participant share is the fraction
// that came from its region and has a key in its group. A slow machine stands out among the servers of its region, by these shares and by
// its lags. Trades that it delays in another role, as a remote voter or an evaluator, count for other servers.
package report
