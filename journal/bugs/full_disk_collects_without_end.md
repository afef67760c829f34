# A small full disk collected garbage without end, and small files accumulated

**Found by** a test that [failed on starved cores](../test-suite.md), and for the small files by a model-run reading of the code.

**Symptom.** On a full disk of under about 250 MB, one collection followed another without freeing anything. Separately, a store with heavy overwrites beside a few permanent rows gained a file with each collection,
until the next erasure pass ten days later. A node exits at 65,536 files.

**Cause.** The unused end of a file's last page counted as garbage, although a copy has one too. With files of 16 KiB, that alone exceeded the limit of a full disk.
Each collection also ends its output files early, and one that holds only permanent rows never gets the garbage that would make it a victim.

**Fix.** Only whole pages of garbage count towards a collection. A collection that is due also takes up to 32 files of under an eighth of the usual size, once there are more than 16.

**Cost.** Up to 4 KiB of garbage per file stay until an erasure pass.

**Tests.** `storage.TestFullDiskCollectsNoFileForItsUnusedEnd`, `storage.TestSmallFilesOfCollectionsAreMerged`.
