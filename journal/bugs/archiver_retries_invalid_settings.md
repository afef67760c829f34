# `archive run` waited without end for a wrong setting

**Found by** a model-run test of the archive's fixes. The wait for an outage at the start had caused it.

**Symptom.** With an invalid bucket name, only one of the two keys, or `https://` for an HTTP server, the archiver logged the error and stayed alive. The previous release exited with 1.

**Cause.** Every error that was no response of S3 counted as transient.

**Fix.** An invalid endpoint, bucket or key, and credentials that no service can supply, are permanent errors, also for a single request. A wrong scheme or an untrusted certificate
is still repeated within a request, since one server of several may be at fault, but then ends the start. The library drops the types of some network errors, so a list of the transient ones was rejected.

**Cost.** None. A host name that does not resolve and a role without keys are still awaited, because an outage looks the same.

**Test.** `objectstore.TestErrorOfASettingIsNotTransient`, `TestCredentialsAreUsedOrTheirErrorIsReported`.
