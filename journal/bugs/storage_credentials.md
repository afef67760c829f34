# Errors of S3 credentials were hidden, and one variable disabled too many

**Found by** a review of the code against the sources of its libraries.

**Symptom.** An absent `AWS_PROFILE` gave only `Access Denied.` With `AWS_EC2_METADATA_DISABLED=true`, a container's role was ignored.

**Cause.** The library's chain discards errors and sends an anonymous request. Its one provider serves instances, containers and web identities.

**Fix.** The chain reports each source's error. The variable omits the provider only if that would ask the instance metadata service.

**Cost.** Anonymous access needs `AWS_EC2_METADATA_DISABLED=true`.

**Test.** `objectstore.TestCredentialsAreUsedOrTheirErrorIsReported`.
