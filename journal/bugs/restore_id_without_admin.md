# Any role could submit calls as a part of a restore

**Found by** an independent, model-run test of the roles.

**Symptom.** With the restore's ID as metadata, which the status shows, a read-only client read a partly restored state, and a read-write
client applied a request twice.

**Cause.** The API accepted `forestamp-restore-id` from any caller.

**Fix.** A call with that metadata is `PERMISSION_DENIED` unless the role is `admin`.

**Test.** `TestRolesOnEveryInterface`.
