# Two archivers that resumed one base in S3 could both fail

**Found by** a model-run reading of the archiver, and reproduced with mock replicas.

**Symptom.** Both commands ended with "the cut is not held", each for another group, and the base was lost.

**Cause.** Object storage has no locks, so an archiver resumes a base that another is still writing. Each released the cut of a group as soon as it had copied that group.

**Fix.** A command that copies all groups to object storage releases the cut only at its end, after it has published the backup.

**Cost.** Such a backup keeps the changed rows of its fast groups until the slowest is copied. The slower of two archivers may still log a failure.

**Test.** `backup.TestOneOfTwoCommandsThatShareACutSucceeds`.
