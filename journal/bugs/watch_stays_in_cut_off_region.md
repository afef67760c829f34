# A watch tried every node of a region that was cut off

**Found by** a model-run test of the clients and the change feed.

**Symptom.** With 4 groups the feed paused for 41 s, while commits moved to a fallback in 0.5 s.

**Cause.** The clients rotated through all connected nodes, each of which waited 10 s.

**Fix.** A node that is not ready ends a stalled watch after 4 s. The clients then ping their nodes, and rotate only through the usable ones if there are any.
A node that stops now says so instead of `context canceled`.

With 4 groups, the command and the Python client then resumed after 4.3 and 4.5 s, in one run.

**Cost.** While a group is down, a watch reports that every 4 s instead of every 10.

**Tests.** `feed.TestStalledWatchEndsSoonerOnANodeThatIsNotReady`, `client.TestWatchSkipsUnavailableNodes`, and in Python `test_refusal_is_logged_and_unavailable_nodes_are_skipped`.
