# A backup deleted a complete copy when the replica that had only confirmed it was rebuilt

**Found by** an independent, model-run test of [the comparison of parts](backup_discards_complete_copy.md), in 3 of 3 runs. The command failed, although its real sources were back.

**Cause.** The confirming replica replaced the source in the manifest.

**Fix.** A part keeps its first source in two optional members, and stays while either replica answers with its store. A first version always returned to the first source,
whose rebuild then deleted a confirmed copy in 3 of 3 runs of a further test.

**Tests.** `backup.TestSourceThatReturnsConfirmsAPartWhoseOtherReplicaIsRebuilt`, `TestConfirmedPartOutlastsTheRebuildOfItsReturnedSource`.
