# A stalled or broken S3 transfer stopped a backup, a restore or the archiver

**Found by** a model-run test of backups, and by a review of the code against the sources of its libraries.

**Symptom.** One connection that stalled within a body blocked the command for good, and SIGTERM did not end it. One reset ended a verification, so a large backup could not be restored.
Pruning then called the base damaged, and truncated reads of manifests delayed the archiver's bases.

**Cause.** The only timeout covered the wait for a response's headers, no call had a context, and the library repeats a request but not its response's body.

**Fix.** The transport ends a request after 20 s without a byte in either direction. One loop repeats every request for 45 s after its first failure.
A download continues with a range of the same ETag, an upload with its part, and a listing with its page.
If the response to the completion of an upload is lost, a random name in the object's metadata shows whether that succeeded. The caller's context reaches every request.

The library's own repetitions are off: they omit its requests for the region and the credentials, and two loops would multiply. Its listing iterator is unused, because it ends without an error
if its context ends between two pages. A listing that resumes by the last name was rejected, since not every provider lists in order.

**Cost.** An outage of the storage is reported after 45 to 90 s instead of 3 s. An archiver that stops spends at most 5 s on its last writes.

**Test.** `objectstore/transfer_test.go`, in simulated time, and `archive.TestPruneKeepsThePredecessorOfAnUnreadableBase`.
