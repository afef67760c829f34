# An archiver exited if it started during an outage

**Found by** the audit of the promises.

**Symptom.** Without a service manager, the archive ended after a full outage. With a read-only certificate, the command created an archive before it failed.

**Cause.** Only the running archiver repeated its calls, and the first that needs the admin role followed the creation.

**Fix.** The start is repeated while no endpoint answers or S3 fails transiently, and checks the role first. `deploy/` has a unit for the archiver, which has not run under systemd.

**Cost.** A wrong endpoint or an untrusted certificate is logged repeatedly instead of ending the command. No metrics are served meanwhile, so the alert for a stopped archiver fires.

**Test.** `archivetest.TestArchiverThatStartsInAnOutageWaitsForTheCluster`, `TestArchiverWithoutTheAdminRoleCreatesNoArchive`.
