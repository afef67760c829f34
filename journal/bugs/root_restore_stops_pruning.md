# A restore by another user ended the pruning of a local archive

**Found by** a model-run test of the fix for [pruning under a restore](prune_under_running_restore.md), which had caused it.

**Symptom.** After one `restore --at` by root, every pass of the archiver failed with `permission denied`.

**Cause.** The restore created the directory `pins/`, accessible only to its own user, and left it.

**Fix.** The pins are files directly in the archive. The archiver owns that directory, so it can list and delete them whoever wrote them, and it reads only their names.
Letting the archiver create `pins/` was rejected: a restore can precede the archiver's upgrade.

**Cost.** None. No release has used `pins/`.

**Test.** `archive.TestPinCreatesNoDirectory`.
