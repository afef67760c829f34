# The latency figures omitted unanswered requests

An independent, model-run test in a browser found it. Those of HTTP and the command line did not count.

**Cause.** For clients without reports, the node measured only results.

**Fix.** It counts each of their refusals and timeouts as infinite, even if a retry later succeeds.

**Test.** `TestSummaryAgreesWithCommits`.
