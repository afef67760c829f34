# A Python watch that was refused blocked silently

**Found by** a model-run test of the clients and the change feed.

**Symptom.** Four of eight consumers got no batch, exception or log line from a node that allows four watches.

**Cause.** The client discarded every error that was not final.

**Fix.** It logs each cause, and the lack of any connection, as a warning of the logger `forestamp`, at most every 5 s. Python prints those without any configuration.

**Cost.** None.

**Tests.** `test_refusal_is_logged_and_unavailable_nodes_are_skipped`.
