# `topology apply --wait` exited with 0 for a canceled removal

**Found by** a model-run test of changes of the topology.

**Symptom.** While the command's endpoint was down, its removal was canceled and another change completed. The command exited with 0, upon which a script would erase a group that held a third of the data.

**Cause.** It polled the latest change, which has no identity, and tested only its phase. `resume --wait` and `status --wait` did not test even that.

**Fix.** A wait fails as soon as the latest change adds, removes or keeps other groups than its own, and all three commands fail for a canceled change. A later change with the same groups
leads to the same result, so it may count. A counter in the cluster state would need version 6.

**Cost.** The command also fails if its change did complete, and another began before the next poll. It then prints the phases of the groups.

**Test.** `TestWaitSucceedsOnlyIfItsOwnChangeIsComplete` in `cmd/forestamp`.
