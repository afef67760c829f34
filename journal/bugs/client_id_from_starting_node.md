# A client created an ID from a starting node's wall clock

**Found by** an independent, model-run test of clock faults.

**Symptom.** A node started with a wall clock an hour behind. After it was ready, the first write of an idle client ended as `EXPIRED`.

**Cause.** The client had heard only the time that the node reported before it was synchronized.

**Fix.** That of [the ID after a restore](client_id_after_restore.md). The clients also replace their own ID after `INVALID` if it is
ahead of the cluster time. They cannot replace an ID that the caller has, so that takes only the time of a node that has been available: `NewRequestID` waits for one, and Python's
`create_request_id`, which has no context to end a wait, raises `UNAVAILABLE`.

**Test.** `TestRefusedIDIsReplacedOnlyIfNoSendHadAnEffect`, `TestNewRequestIDIgnoresTheClockOfAStartingNode`, `test_new_id_ignores_the_clock_of_a_starting_node` in Python, and "an ID from a cluster time that is wrong" in `forestamp.test.ts`.
