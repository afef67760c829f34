# An archiver resumed a base that could not be finished

**Found by** a model-run test of backups.

**Symptom.** All five nodes lost power during a base, and four returned. The archiver took no new base until the fifth answered. By the code, a published base with unverified shards blocked it too.

**Cause.** It abandoned a base only once every replica had reported the loss of the cut.

**Fix.** It also does so after a minute without progress if any replica has released the cut, and if the directory refuses the resumption.
A limit on attempts was rejected: the outage of a group, or another archiver's lock, would discard hours of copying.

**Cost.** A base begins again if one replica has released its cut while the others are unreachable for a minute.

**Test.** `backup.TestErrorTellsAReleasedCutFromAnOutage`, `archive.TestArchiverDoesNotResumeAPublishedUnverifiedBaseAgain`.
