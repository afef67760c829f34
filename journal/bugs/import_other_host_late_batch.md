# Batches of an import that ended on another host overwrite a later import

**Found** as the remaining case of [import_other_file_late_batch](import_other_file_late_batch.md).

**Symptom.** A batch of an interrupted import is delayed, as in a paused node. An import on another host writes the same key and succeeds.
The batch then applies, and the key has the first import's value.

**Cause.** Only files of the first host list the pending request IDs, so the second import cannot revoke them.

**Options considered:**

- A fencing key in each group, which every import changes and every batch tests. Scans and backups would include it, and concurrent imports would fail each other.
- Expiring all earlier request IDs, as `restore` does. That needs the admin role and every node, and it ends the retries of all other clients.

**Fix.** The first of those, once there were system rows: [the import fence](../import-fence.md).

**Tests.** `importer.TestBatchOfAnEndedImportCannotApplyAfterALaterImport`, `TestLastLoadPrevailsOverAllDelayedAttempts`.
