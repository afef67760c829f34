# A location with two slashes let a backup replace another in S3

**Found by** a model-run test of backups.

**Symptom.** A backup to `s3://backups/prod//monday` exited with 0, and replaced that in `s3://backups/prod/monday`.

**Cause.** The paths of files were cleaned, but the prefix of a listing was not, so the location seemed empty.

**Fix.** The one function through which all requests pass cleans the path.

**Cost.** None.

**Test.** `objectstore.TestListingFindsTheFilesOfAnUncleanLocation`.
