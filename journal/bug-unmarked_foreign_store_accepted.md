# A directory of an earlier release accepts another cluster's store (open)

**Found by** a review of [the store's markers](bug-merged_foreign_store_accepted.md). An operator copies `store/` of the same group of another cluster into a data directory,
and this release has opened neither. The node starts and serves that store until the scrubber reports the difference.

**Cause.** Earlier releases wrote nothing into a store that names its node or cluster, and nothing outside it that describes its contents.

**No fix.** A start cannot tell the two stores apart: their keys belong to the same group, and a store may be ahead of its vote log after a catch-up.

**Test.** `storage.TestUnmarkedStoreOfAnotherClusterIsRefused`, expected to fail.
