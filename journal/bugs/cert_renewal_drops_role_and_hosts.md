# Renewing a certificate dropped its role and its hosts

**Found by** a model-run test that followed the manual.

**Symptom.** After `cert client game --overwrite`, every write of that client was refused as read-only. After `cert node --overwrite`, connections through an extra host name failed.

**Cause.** `--overwrite` did not read the certificate that it replaced, so `--role` and `--host` had their defaults.

**Fix.** Without those flags, the new certificate takes the role or the hosts of the existing one. A node that has moved thus also keeps its former host, until a renewal names `--host`.

**Test.** `TestCertCommandCreatesUsableFiles` in `cmd/forestamp`.
