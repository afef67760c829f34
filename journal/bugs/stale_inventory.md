# An aborted upgrade left an inventory that prevented the next one

**Found by.** A model-run review of the checks at the start.

**Cause.** `INVENTORY` is written at the start, but the store gets its new format version only with the first flush. An earlier release could run in between,
and replace log segments that the inventory listed. The next upgrade then reported them as lost.

**Fix.** The inventory records the store's durable format version, and its list of segments binds only from the current version on.

A missing `INVENTORY` remains no error. It holds no data, and the next flush writes it again. A missing `SCRUB` is the documented end of a quarantine, and makes
the store count toward no majority.

A lost row file is found by the first collection or the first read of one of its rows, whichever is earlier. By the code, it cannot cause a wrong answer
meanwhile, even if a new file takes its number: every read compares the row's key, and a key that was written again has a new address. Its detection is unchanged.

**Test.** `storage.TestInventoryOfAnAbortedUpgradeRequiresNoLogSegment`.
