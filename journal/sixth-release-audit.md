# The last audit of the sixth release

These checks ran on a shared 32-core host that lost up to 38% of its CPU time. Real processes ran 9db3e80, after which no product code changed.
They found no loss and no violation of the serial order. They found a panic, which is fixed, and three bugs that stay open.

## 50,000 new seeds

Each family ran from its first seed plus 470,000, and the first from 47,000,000. Those from 7e9 to 8.5e9 and 2e12 ran on 2fdbd97, whose protocol differs only in that panic.

| First seed of the family | Adds | Seeds | Failed |
| --- | --- | --- | --- |
| 0 | | 20,500 | 0 |
| 1e9 | Discarded stores | 4,000 | 0 |
| 2e9 | An administrator | 4,000 | 0 |
| 3e9, 3.5e9 | Ranges, `DeletePrefix` | 6,000 | 0 |
| 7e9, 7.5e9 | Shard moves | 4,000 | 0 |
| 8e9, 8.5e9 | Added and removed groups | 2,500 | 2 |
| 1e12 | Replaced processes | 5,000 | 0 |
| 2e12 | Commits during faults | 4,000 | 2 |

| Seed | Cause | State |
| --- | --- | --- |
| 8500470574 | [A panic](bugs/store_ahead_of_cluster_state_panics.md) | Fixed |
| 8500470168 | [A move with 16 KiB of queues](bugs/tiny_queues_catch_up_slowly.md) | Open |
| 2000000471759, 2000000472811 | [A starting replica with one direct link](bugs/starting_replica_lacks_cluster_time.md) | Open |

## Recorded requests under faults

A model that wrote none of the product extended an independent checker to progress during faults, HTTP, the Python client, freezes, archives, memory and erasure. It tolerates no known bug, and rejects 60 mutations of a record.
Its eight configurations recorded 256,014 requests in one run each. Seven passed: process and network faults with power loss; collection and rebuilds; moves and outages; bursts; faults during a copy; freezes and archives; and wrong clocks everywhere.
The one with a wrong minority of clocks **failed**, because [commit times trailed after a start of all nodes](bugs/start_takes_lowest_clock.md). It was not repeated.

Earlier model-run tests of clusters that mix this release with 6b63c96 saw 84 positions out of order and 16 watches that skipped writes. A node of 6b63c96 had coordinated all 84, and accepted all ten watches whose node was recorded.
Two runs of those tests that were short of CPU time stopped committing for 42 and 52 s. They were not traced; they resemble [an overload that restamps sustain](bugs/restamps_sustain_overload.md).

## Upgrades

A cluster of each released format, 1 to 5, got 20,000 imported rows, was killed under load after 2,788 to 4,100 acknowledged writes, and was upgraded as the changelog says.
All five kept every write, had equal replicas, and restored the old release's backup. The archive of format 5 restored exactly.

## The 149 scripts that reproduce bugs of earlier releases

145 passed in the first run, beside the seeds.

| Script | Outcome |
| --- | --- |
| `load_stays_at_minimum_window` | It failed with 1.0 MB/s against 1.3, and passed in a second run with more CPU time. |
| `single_deletions_fill_disk` | No verdict: the [limited deletions](bugs/single_deletions_fill_disk.md) outlast its timeout. |
| `outage_large_message_pool` | No verdict in three runs. It needs ten large puts in flight to a failed group, and the node now refused all but three to seven of them within 0.6 s. It passes if one in flight suffices. 6b63c96 passed twice. |
| `reconnect_storm` | No verdict in four runs: calls of its 5,000 TLS clients failed before the restart. So they did with 6b63c96, in one run. An earlier build that had passed twice failed in the same way. |

[The runs on one host](sixth-release-runs.md) have the cost against 6b63c96, and [those on 110 servers](full-size.md#sixth-set-of-machines) the contract.
