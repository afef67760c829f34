# Contradictions and dropped promises of the fifth release

A model-run comparison of the manual, the help and the brief at 6b63c96 found 15 contradictions, and 15 groups of promises that 83e5266 had made and that release had not.
The rule was to fix the product or list the bug, and never to weaken a promise.

## Contradictions

| Promise | Contradicted by | Outcome |
| --- | --- | --- |
| Latency has no condition on load or caching | Refusals at 180,000 trades/s and on uncached data | The promise stays. The misses are [known issues](../README.md#known-issues) |
| Latency through pauses | `mission_faults`, `peak_faults`, and a selective figure in the README | The figure is gone, and the misses are known issues |
| Clocks cause no wrong answer | Conditions on time | Fixed: they are refused unless most wall clocks confirm cluster time |
| A differing value is quarantined | A copied write that nothing reported | It is reported now. The rest is a known issue, and the guarantees state it |
| Every transaction is strictly serializable | Snapshot reads, and their wrong `OVERLOADED` | The README names the option, and the code is fixed |
| Any minority may be lost; any bad checksum stops a node | The limit on old copies; a damaged final record | Each statement links to its exception. Neither can be removed |
| A connected majority commits | Relayed majorities and split votes | Mostly fixed; the rest is a known issue |
| No call fails because of a change of the groups | `growth.toml` | [Fixed](bugs/copy_overloads_destination.md): it passed three runs of three on a quiet host |
| Only a small memory budget can be exceeded | The sum of the limits | Fixed: a node [enforces the sum](memory-bound.md) |
| The point index takes 20 bytes per key | 1% in the sizing guide | The [guide](../docs/performance.md#sizing-for-40-tb) was wrong, and is corrected |
| A brief stall causes no refusal; `timeoutMs` bounds a call | A stall near the capacity; a large message that waits for memory | The first is [fixed in the simulator](bugs/stall_near_capacity.md); the second is a known issue |
| Large requests delay no small one | Writes under 256 KiB | A known issue |
| The start of a default watch | The comment in the proto file | Fixed in the clients, and both texts agree |
| Any node can roll back until `finalize` | A failed `finalize` | The help says so. A minority's rollback is a known issue |
| No restart needs group 0; `--endpoint` is one region; the exceptions to erasure | `drain`; the procedures; disks under 1% free | The texts were wrong, and are corrected |

## Dropped promises

These still hold, and are in the manual again. The directory's lock, the refusals of another node's directory, another shard count, an unknown field, a restore into the source and a value that is not UTF-8,
the file modes and a certificate's bound by its CA were tried on real processes. The others were checked against the code and its tests.

- **Storage:** the lock and those refusals; no value passes for a log record; no timeout ends a copy that makes progress.
- **Backup:** `restore` refuses the source; a quarantined source is replaced; the manifest is written last.
- **Security:** peers refuse client certificates; fault injection has no endpoint; the file modes; no certificate outlasts its CA.
- **Clients:** retries add at most 10%; no call fails with fallbacks during a drain; reflection; a `value` that is not UTF-8 is `INVALID`.
- **Operations:** an unknown field is an error; `/healthz` succeeds during recovery; SIGTERM replicates for 8 round trips; unknown messages are skipped.

The changelog gives the reason for these: recovery without `attest`, a call's wait of up to 750 ms before its refusal, the release of a cut on a full disk, the backoff of idle clients, and reads without a trace.

These are bugs, and are among the known issues or the missed targets: latency at the peak, during a catch-up and beside large messages; the memory of small budgets; the limit on transactions that wait for a failed group;
relayed majorities; and the exceptions to erasure.

Not restored, because they were measurements of an earlier build and no promises: the cost of a hedged pause, the times until `healthy`, and the throughput at twice the capacity. No test runs the first release's Go client, so that promise is not made either.
