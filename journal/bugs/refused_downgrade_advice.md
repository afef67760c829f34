# After a refused downgrade, the error advised moving an intact data directory away

**Found by** an independent, model-run test of upgrades. It was reproduced with log segments older than a quarter of `erasure_bound_s`: after 83e5266 had refused
their directories, all six nodes of a cluster refused to start. Following the error's only advice on all of them would have lost the data.

**Cause.** An earlier release replaces expired free segments before it reads the store's version, and does not update `INVENTORY`.

**Fix.** The error for a missing segment names that cause and the repair, which is to delete `INVENTORY`. All six nodes then started, and the cluster served its key.
The repair is not automatic: `INVENTORY` does not say which segments were free, so a start cannot tell this case from the loss of the newest votes.

**Second fix.** Deleting `INVENTORY` also deleted the log's last sequence number, so the same repair hid a segment that was really lost. The error now names the removal markers to create instead,
and the start still refuses a log that ends before that number.

**Tests.** `storage.TestErrorAfterARefusedDowngradeNamesTheRepair`, `storage.TestRepairAfterARefusedDowngradeHidesNoFlushedVote`.

**What remains.** That number is written at each flush and tolerates one torn chunk, so an operator who applies the repair without its cause can still lose the votes after the last flush. Both fixes above only narrowed that.
The directory is then an old copy, which [the fault model](../../docs/guarantees.md#fault-model) tolerates on one replica. The released binaries cannot be changed, and leave the same files as such a loss.
Only a durable record of each segment's first use would tell the two apart, which would put a file's replacement on the commit path.
