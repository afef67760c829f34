# An archive of a restore yielded partial data, and retries applied twice

Start an archiver on a new cluster, and then restore a backup into that. The archive had an empty base, and the loaded rows as ordinary changes.

- An instant during the load was listed as restorable, with some of the rows.
- Only a base holds the request IDs that a restore has expired. After a restore from this archive, 115 of 500 retries of the first cluster's requests,
  those with IDs an hour ahead, applied a second time.

A restore is now a gap. A restoring node sends no changes to an archiver, and afterwards none that begin before `Restore.end_slot`, so the archiver takes a new base.
The check is in the server, since the archiver may be stopped for the whole restore. `end_slot` is the median cluster time after the load. It need only exceed the last
archived slot, which precedes the load.

The test is `archivetest.TestRestoreIntoAnArchivedClusterIsAGap`.
