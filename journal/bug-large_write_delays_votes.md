# The first attempt of a large write delays small ones on slow links (open)

An independent, model-run test of the core found it, together with [large writes that never committed](bug-large_write_never_commits.md). In the
simulator, with TCP windows of 256 KiB, a trade beside a write of 1 MiB takes up to 5.6 round trips.

**Cause.** A first attempt travels on the connections that carry votes, and later frames wait for its transfer.

**Fix.** None yet. As a bulk call from the start, each large write would wait up to five more round trips, also on fast links, where it delays nothing.
A fix needs an estimate of each link's rate.

**Test.** `simulation.TestLargeWriteDelaysNoSmallOneOnLimitedLinks`, expected to fail.
