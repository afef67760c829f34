# A bare majority stops while one of its members copies a snapshot (open)

An independent, model-run test of the core found it on real processes. With three regions, one replica down and another copying a snapshot, writes
failed without effect after 44 MiB, until the copy ended.

**Cause.** A replica votes YES only for a batch that it holds, and holds it in memory until execution has queued it. Execution stands still during a copy.

**Fix.** None yet. Dropping decided batches from memory was rejected on paper: if the source then loses its disk, which the fault model allows, the
copying replica's log has the only copy of those commits. It would have to read batches back from the log, and replay the log at a start in bounded memory.

A second review found no small change either. None of these was built:

| option | why not |
| --- | --- |
| Drop only the logged batches that a peer has durably applied | The next start, and the installation of the copy, read the whole log into memory. Until then no peer can request a dropped batch. |
| Also truncate the log there | Acknowledged commits would be on one disk. |
| Lend ordering the idle memory of execution | It raises the limit, but a copy can take hours. |
| Execute on the old store meanwhile | It lacks the slots whose records are deleted. |

**A second limit.** The copying replica cannot learn the decisions of the slots that it missed, and closes no slot more than 2,048 instances after its decided prefix.
With small trades and the simulator's default memory, the last commit came 6.8 s after its return at 400 trades per second, and 32 s after it at 20. With 4,096 instances
the former became 13.8 s. Each figure is from one run. Reading batches back from the log would thus pass the first test, but not help a busy group.

A fix must let the replica forget decided slots that only its log and one peer's store hold. If that store is then lost, the replica has to replay hours of log, and
exchange its state, in parts. That changes the rules of recovery, and was not built. Voting throughout a copy would also grow the log without a bound, and keep deleted values in it.

**Tests.** `simulation.TestBareMajorityCommitsWhileAMemberCopiesASnapshot` and `simulation.TestBareMajorityCommitsInManySlotsWhileAMemberCopiesASnapshot`, both expected to fail.
