# A flipped bit in the manifest dropped a group

**Found by** an independent, model-run test of backup and restore.

**Symptom.** With one bit of the name `parts` changed, verification and restore exited 0 without 96 of 200 keys.

**Cause.** The manifest had no checksum, and its reader ignored unknown members.

**Fix.** Each manifest holds its own SHA-256. One without a checksum must have no unknown member and must agree with the manifests of its
groups, so a damaged name of the checksum is detected too. The format version stays 2, because the member is optional for both older and
newer readers.

**Test.** `backup.TestVerificationDetectsAFlippedBitInEachManifestByte`, with and without a checksum.
