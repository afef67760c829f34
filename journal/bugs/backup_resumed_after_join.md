# A backup that was resumed after a group had joined could not be restored

**Found by** a model-run test of backups.

**Symptom.** The second run exited with 0, and `restore` found group 1 unfinished. An archiver retried such a base without end. A reading of the code showed the same for an unverified group that was removed before the resumption.

**Cause.** The second run found replicas for the empty group, and recomputed its manifest as incomplete. Nothing checked the result.

**Fix.** An empty group is final. The command ends by reading its backup as a restore does. An unverified group that has been removed fails with `ErrCutLost`, so an archiver takes a new base.

**Cost.** One more read of the manifests.

**Test.** `backup.TestBackupResumesAfterAGroupHasJoined`, `TestUnverifiedBackupOfARemovedGroupIsLost`.
