# The manifest of a large store with long keys exceeded its message

**Found by.** A model-run review of snapshots; shown in a unit test only. With 4 KiB keys the manifest passes 64 MiB at about 400 GiB, and no replica could rebuild.

**Cause.** Each of up to 16,384 ranges held two whole keys.

**Fix.** A boundary is at most the first 1 KiB of a key. The keys of a shard that share that much form one range, which the receiver ingests in parts.

**Test.** `storage.TestManifestOfTheLargestStoreWithTheLongestKeysFitsItsMessage`.
