# A client created expired IDs after a pause of its process

**Found by** an independent, model-run test of the clients.

**Symptom.** After a pause longer than the request window, some new writes ended as `EXPIRED`.

**Cause.** Each message set the estimate of the cluster time, also one that had waited in the socket throughout the pause.

**Fix.** A message can only raise the estimate. A pong can lower it, to the upper bound that the time of its ping gives. All three clients
follow that rule.

**Test.** `TestDelayedMessageDoesNotMoveTheClusterTimeBack`, `test_delayed_message_does_not_move_the_cluster_time_back`.
