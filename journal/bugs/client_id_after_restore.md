# A client that connected before a restore created an expired ID

**Found by** an independent, model-run test of the clients.

**Symptom.** The first write after a restore with a future ID limit ended as `EXPIRED`, with an unknown outcome.

**Cause.** An idle client's estimate of the cluster time is up to 10 s old, and `EXPIRED` did not tell whether that call itself could have
had an effect.

**Fix.** An `EXPIRED` that precedes any stamp has `not_attempted`. The Go, Python and TypeScript clients then replace an ID that they
created, if no other send of it can have an effect; that costs one attempt. Replacing it after any `EXPIRED` would be unsafe, because a
second stamp can expire after the first has committed. `NewRequestID` and `create_request_id`, whose IDs cannot be replaced, first ping the
nodes unless an available one was heard within 250 ms.

**Test.** `TestRefusedIDIsReplacedOnlyIfNoSendHadAnEffect`, `TestNewRequestIDOfAnIdleClientAsksForTheClusterTime`, and their counterparts in
`test_retries.py` and `forestamp.test.ts`.
