# Frame sizes showed through TLS whether requests held the same bytes

**Found by** a model-run review of the documented limits.

**Symptom.** By reasoning only: someone who chooses values and observes a link between regions could test guesses of concurrent requests.

**Cause.** Frames with many requests were compressed before TLS.

**Fix.** With TLS, frames are not compressed. By [the earlier measurements](../cross-region-bytes.md), a trade on five regions and two groups
then sends 3,365 bytes between regions instead of 2,568, which is 31% more.

A later release did the same for the chunks of snapshots. A rebuild with TLS then sends its rows at full size, which costs nothing for incompressible values, and was not measured for others.
The rate limit already counted uncompressed bytes.

**Tests.** `TestFramesAreNotCompressedWithTLS`, `storage.TestSizeOfAnEncryptedSnapshotDoesNotShowEqualValues`.
