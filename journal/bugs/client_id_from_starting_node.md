# A client created an ID from a starting node's wall clock

**Found by** an independent, model-run test of clock faults.

**Symptom.** A node started with a wall clock an hour behind. After it was ready, the first write of an idle client ended as `EXPIRED`.

**Cause.** The client had heard only the time that the node reported before it was synchronized.

**Fix.** That of [the ID after a restore](client_id_after_restore.md). The clients also replace their own ID after `INVALID` if it is
ahead of the cluster time. An ID from `NewRequestID` can still carry a wrong time while every connected node is starting.

**Test.** `TestRefusedIDIsReplacedOnlyIfNoSendHadAnEffect`, and "an ID from a cluster time that is wrong" in `forestamp.test.ts`.
