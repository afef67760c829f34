# A node served another node's store that was copied over its own

An independent, model-run test found it on real processes. After `cp -a` had merged the `store/` of another group's node into a stopped node's own,
that node could start and answer that a confirmed key was absent.

**Cause.** The merged store has the markers of both data directories. A start compared only the first one that the file system listed.

**Fix.** A start compares every marker, at no extra I/O. A store that this release has never opened has no marker, and a copy of only its
subdirectories brings none, so neither is detected.

**Test.** `storage.TestStoreMergedWithThatOfAnotherDirectoryIsRefused`, with both orders of the markers.
