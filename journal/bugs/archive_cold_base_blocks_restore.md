# One unreadable base blocked every restore and all further bases

**Found by** a model-run test of backups.

**Symptom.** After the oldest base had moved to an archival storage class, `restore` failed whatever its `--base`, and the archiver took no base.

**Cause.** The catalog failed for any storage error of any manifest, so that no base would count as absent.

**Fix.** Such a base is ignored with a warning. Pruning stays safe, because it reads the base that it keeps. Without any permission to read, an archiver would now take base after base,
so it stops, with the alert for a missing base, once two of the current interval are unreadable.

**Cost.** An unreadable base is never pruned.

**Test.** `archive.TestUnreadableBaseHidesNoOther`, `TestPruneKeepsThePredecessorOfAnUnreadableBase`, `TestOnlyOneUnreadableBaseIsReplacedInEachInterval`.
