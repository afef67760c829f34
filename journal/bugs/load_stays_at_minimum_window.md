# With many groups, a bulk load stayed at its minimum window

**Found by** a model-run test at the stated limits. It is the likely cause of the [slow loads on 30 servers](../thirty-servers.md#three-runs-on-one-store), which were not repeated.

**Symptom.** With 16 groups and round trips of 190 ms, a load ran at 0.5 MB/s on an idle cluster.

**Cause.** A coordinator stamps the first batch for a group that has been idle for 2 s about a second further ahead, for the handshakes and slow start. The loader took that latency for a queue, and kept its window
at four batches. The groups took turns, so each was idle again before its next batch.

**Fix.** The loader subtracts the headroom in a result's trace before it compares latencies. A queue at the coordinator or at a replica still counts. The same load then ran at 4.6 MB/s (one run each, on a busy machine).
`import`, `restore` and the benchmark share the window.

**Test.** `TestWindowTakesNoHeadroomForAQueue`.
