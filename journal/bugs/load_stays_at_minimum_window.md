# With many groups, a bulk load stayed at its minimum window

**Found by** a model-run test at the stated limits. It is the likely cause of the [slow loads on 30 servers](../thirty-servers.md#three-runs-on-one-store), which were not repeated on separate machines.

**Symptom.** With 16 groups and round trips of 190 ms, a load ran at 0.5 MB/s on an idle cluster.

**Cause.** A coordinator stamps the first batch for a group that has been idle for 2 s about a second further ahead, for the handshakes and slow start. The loader took that latency for a queue, and kept its window
at four batches. The groups took turns, so each was idle again before its next batch.

**Fix.** The loader subtracts the headroom in a result's trace before it compares latencies. A queue at the coordinator or at a replica still counts. The same load then ran at 4.6 MB/s (one run each, on a busy machine).
`import`, `restore` and the benchmark share the window.

**Test.** `TestWindowTakesNoHeadroomForAQueue`.

**With 22 groups.** `BenchmarkLoad` runs the loader of `import` and `restore` through one node of three regions that are 190 ms apart, on a quiet 32-core host. MB/s over 12 s, one run of each:

| data on | first 12 s | alone | beside ordinary writes to all groups | from a crash of its node | the next 12 s |
| --- | --- | --- | --- | --- | --- |
| one shared disk | 40 | 66 | 68 | 8 | 47 |
| tmpfs | 40 | 78 | 79 | 8 | 80 |

The rate is reached 6 s after the start and 11 s after the crash. On the disk, which all 66 nodes share, it fell to 6 MB/s in the last 3 s. That was not traced, and did not occur on tmpfs.
