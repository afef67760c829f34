# A read detects a differing value, but its replica keeps serving it

**Fixed.** **Found by** model-run tests with real processes, which altered a stored value on one replica. Every read counted a mismatch, but the replica was never quarantined in three cases:

| Case | Cause | Fix |
| --- | --- | --- |
| The read has `reverse`, `keysOnly` or `endBefore` | The coordinator could not decode its own copy of the request, and dropped the error. | The options are decoded. The copy is not validated as a user's, so reads of system rows count too. |
| The cluster was once restored | The recheck had no restore epoch, so the gate refused it. | It has the epoch of its read. |
| The cluster is frozen | The recheck is a write, so the gate refused it. | From version 6, a flag of the program lets it pass a freeze. It changes no key. |

The common mistake was that a recheck had one try, whose failure no one saw. One that followed another within 100 ms was dropped too, and so was one that met an overload.
Rechecks now wait in a bounded queue and are repeated until they have a result, for up to 5 minutes. The coordinator also keeps a read for at least 1 s instead of 0.5, which covers the other replica's waits.

**Cost.** One flag in the format of programs, and up to 2 MiB for each of the queue and the longer retention. While version 5 is active, a recheck in a frozen cluster still waits for the unfreeze.

**Tests.** `coordinator.TestEveryKindOfReadIsRecheckedAfterAMismatch`, `coordinator.TestRefusedRecheckIsRepeatedAndPassesAFreezeFromVersion6` and `execution.TestFrozenGroupEvaluatesOnlyAMarkedRecheck`.
