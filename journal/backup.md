# A backup that resumes

**Problem.** A backup ran through one host without a rate limit, and a restart of any source deleted all output. 40 TB take hours.

These options were compared by argument; only the last was built.

| option | why not |
| --- | --- |
| A durable cut on one replica | It would survive a rolling restart, but not the loss of that machine. It needs a checkpoint of the ordered index and stored pins of row files, with their crash cases. |
| A new cut for each retry, and slot records to roll the earlier parts forward | The right basis for continuous backup. It needs the records of the whole duration, and a restore that applies deletions. |
| **Every replica holds the cut in memory, under a lease** | Chosen. All have the same rows in the same order, so any continues at any shard. All also keep the space of changed rows, so a full disk releases the cut. A restart of all replicas loses it. |

- **Parts are whole files** that end at a shard. One growing file would need a saved hash state and truncation, and a resumed restore would
  read terabytes to find its position.
- **Each group has its own manifest,** so hosts share nothing but the slot.
- **The server paces the export.** Pacing by the reader would leave bursts of gRPC's window, up to 16 MiB.

With 15,000 trades/s per group on uncached data, a backup ran at its limit of 101 MB/s, and at 163 MB/s without trades or a limit.
[Loading](loading.md#results) has the setup and the latencies. On the store before row files, those trades overloaded the replicas. The
export then yielded, to 4 MB/s, and returned to over 80 after them.

## An abandoned cut on a nearly full disk

An independent, model-run test suspected that such a cut keeps a group `disk-full` for the whole `--hold`. It does. With 124 MiB of values on disks of 256 MiB, overwrites after
`backup --prepare --hold 130s` left 30 MiB free on all three replicas, and puts were refused until 132 s after it. Refused puts take no space, so the threshold of 1% that releases cuts is not reached.
In a second run, puts resumed 2 s after the backup was finished with `--slot`.

The behavior was kept. A replica cannot tell an abandoned cut from one whose backup will resume, and `--hold` promises the cut on a `disk-full` replica too. The manual now names the remedies.
