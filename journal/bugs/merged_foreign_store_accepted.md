# A node served another node's store that was copied over its own

An independent, model-run test found it on real processes. After `cp -a` had merged the `store/` of another group's node into a stopped node's own,
that node could start and answer that a confirmed key was absent.

**Cause.** The merged store has the markers of both data directories. A start compared only the first one that the file system listed.

**Fix.** A start compares every marker, and `state/`, `rows/` and `records/` each have one, since they can be copied separately. A store that this release has never opened has none.
It is refused, unchanged, if its format is older than `INVENTORY` states or if its first key belongs to another group.

That leaves [one case](unmarked_foreign_store_accepted.md).

**Tests.** `storage.TestStoreMergedWithThatOfAnotherDirectoryIsRefused`, with both orders of the markers, `TestSubdirectoryOfAnotherStoreIsRefused`,
`TestStoreOfAnEarlierReleaseInAnUpgradedDirectoryIsRefused` and `server.TestUnmarkedStoreOfAnotherGroupIsRefused`.
