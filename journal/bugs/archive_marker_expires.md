# An archive was refused after a bucket's rule had deleted its marker

**Found by** a model-run test of backups.

**Symptom.** `restore` said `holds no archive`, while the archiver reported no problem.

**Cause.** The marker is written once, so it is the oldest object, and nothing else named the cluster.

**Fix.** Without a marker, the cluster is the one among those of the bases that matches the checksum of a recent segment. The archiver also writes an absent marker again.
A periodic rewrite alone was rejected: it ends with the archiver, and storage with a retention lock may refuse it.

**Cost.** One listing in each round of maintenance.

**Test.** `archive.TestArchiveWithoutItsMarkerIsIdentifiedByItsChanges`.
