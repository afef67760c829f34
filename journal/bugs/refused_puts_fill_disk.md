# The lookups of refused puts took the last space of a full group

**Found by** an independent, model-run test of the [fix for retries on full disks](full_disks_refuse_retry.md), which had caused it. No release has it.

**Symptom.** With 8 MiB free, three clients repeated puts of 2.7 MB, which were all refused. Within seconds every get and deletion was `UNAVAILABLE`, and stayed so after a restart. Puts of 20 KB did the same with 4 MiB free.

**Cause.** A lookup sent the write's whole program through the vote logs. Each coordinator admitted one of any size, and their rate did not depend on the free space.

**Fix.** A lookup has its own plan, with only the ID, the digests and the home key, and goes only to the home group. That holds also for the writes that are refused for their time or size.
On full disks each one is charged a page of the vote log, against a budget of its own at the home group's deletion rate, which falls with the free space, and at most 256 KiB per second.

Omitting only the values was rejected: the keys of one request can have 4 MiB, and the other groups would still store reports with the values that it reads.

**Cost.** A full group answers at most about 64 lookups per second, and about 3 with 8 MiB free and the default window. Beside a flood of refused puts, a retry may need many calls.

**Tests.** `coordinator.TestLookupHoldsOnlyTheHomeKeyOfItsWrite` and `TestLookupsOfRefusedPutsFollowTheFreeSpaceAndDelayNoDeletion`.
