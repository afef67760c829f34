# Four commands described their outcome wrongly

**Found by** readings of the code and the help texts.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| With a replica paused for over 2 minutes during its second check for keys, `restore` exited 1 without saying that the cluster now refused clients. | The notice was printed only after a signal. | It follows every failure that may have left a node closed. | `backup.TestFailedBeginningSaysWhetherTheClusterMayRefuseClients` |
| A read-only `txn --request-id` exited 4 if no endpoint answered. | Any given ID made the outcome unknown. | It exits 3. | `TestOnlyAWriteHasAnUnknownOutcome` |
| `drain --cancel` said that a quarantined node admits requests. | The text was constant. | It waits up to 10 s for the node to be healthy, and otherwise prints its state. | `TestContradictedReplicaServesNothingUntilItIsRebuilt` |
| The help of `delete` gave exit code 2 for an absent key. | All data commands share that list. | The line names `get`. | None. |

## Leads that were no bugs

- **A paused replica during the check for keys.** In five runs with pauses of 6 to 120 s, `restore` never took a cluster with a key for empty.
- **Concurrent `init`.** In 12 rounds of four commands on six nodes, exactly one succeeded and the cluster committed.
- **`"requestId": ""` in `txn --file`.** That is the API's value for no ID, which JSON encoders emit by default. The client creates one ID for all its attempts.
