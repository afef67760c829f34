# An overloaded cluster looked healthy

**Found by** a model-run test of the status page in a browser.

**Symptom.** With 60% of the trades refused, the page was green and showed "60,031" as a latency. `status` exited with 0, and counted 1,179 refusals per second where the clients saw 36,000.

**Cause.** Every finding came from the state of a node, and an overloaded node is healthy. The count of refusals was that of the servers, but a client that has been refused fails most further calls without sending them.

**Fix.** The latency window also counts the writes that clients report without a result. Over 1% of them on a node, and over one per second, are a problem and change the summary. The page shows their rate, and "no result" as their latency.
The problem has the kind of a slow node, so `--allow-slow` accepts it, and it holds back no `drain`.

**Cost.** `status` fails for up to 10 s after an outage that failed writes. The status has one more field, which the fifth release ignores, so its nodes report no failures during an upgrade.

**Tests.** `admin.TestOverloadOfHealthyNodesIsAProblem` and `monitoring.TestStatusPageInBrowser`. With 30,000 trades/s offered to `forestamp dev` on two cores, the page in Chromium reported 96% and the generator 95%.
