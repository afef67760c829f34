# `status` said that commits continue while every node was drained

An independent, model-run test of real processes found it. Every request was refused.

**Cause.** The summary considered only votes.

**Fix.** It also requires a ready node.

**Test.** `TestCommitsContinueOnlyWhileANodeAdmitsRequests`, `TestSummaryAgreesWithCommits`.
