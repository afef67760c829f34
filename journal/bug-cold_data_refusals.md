# `cold_data.toml` has refusals after second 90 (open)

**Found by** [repeated runs of the scenario](third-release-runs.md) on a contended host.

**Probable cause.** The first garbage collection begins then, on three replicas that share one disk. In a run without refusals, reads grew from about 46,000 to
57,000 per second until second 90, and then to 67,000, or from 300 to 500 MB/s. The data directories shrank 20 s later. The collector itself was not traced.

With the disk limited to 60,000 reads per second, one run refused 73,029 trades: in three short episodes from second 59, and throughout from second 91. All were
`OVERLOADED`, as documented for a disk that cannot serve its reads. Another such run, on a host without spare CPU, had refusals from second 6.

**No fix.** No defect showed. Fewer reads per trade or per collection would be speed work, and the result depends on the disk, so there is no regression test.
