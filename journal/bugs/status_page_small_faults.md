# Small faults of the status page and the benchmark report

**Found by** a model-run test of both in a browser.

| Fault | Cause | Fix |
| --- | --- | --- |
| Without a majority, the banner said only "Unknown whether commits continue", although the node refused every call | The summary spoke of the whole cluster | It first says that nothing commits through this node, unless a node that it reaches hears a missing node of any group, and so may relay. A first fix considered only the same group, and a model-run test committed through another |
| A frozen cluster was green, with literal backticks | A freeze is no problem for `status`, and the text is that of the command | The banner is yellow, and commands are `code` elements with text nodes |
| A long hash tag squeezed the other columns to one letter | Automatic table layout | Fixed layout |
| A paused node showed as "signal timed out" | The browser's message | "no answer within 5 s" |
| `dev --help` did not say that the exit of one node deletes the data | | It does |
| A peak's label hid the bars of trades without a result | Both are at the top | The label stays below the bars |
| A failure read "p9999_ratio is +Inf" | | It has the count of requests without a result |
| An interrupted run left an undated earlier report | | Reports have their date. Deleting the earlier one at the start would lose it |

**Not fixed.** Just after a rebuild, `status` once listed the queues of the catch-up as hot partitions for a few seconds.

**Tests.** `admin.TestSummaryStatesNoOutageOfAnUnreachableMajority`, `localcluster.TestSummaryAgreesWithCommits`, `monitoring.TestStatusPageInBrowser` and `report.TestReportShowsItsDateAndTheTradesWithoutAResult`.
