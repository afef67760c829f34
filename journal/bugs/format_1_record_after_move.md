# After an upgrade from format 1 and a move of shards, a replaced node could not rebuild

**Found by** a model-run test of the operator's tools.

**Symptom.** While its peers retained records from before the upgrade, the new node panicked at every start with `has no key in group 0`, or stayed `rebuilding`.

**Cause.** A record of format 1 holds whole requests, which the decoder plans again. All seven callers passed the current layout, with its moved shards.

**Fix.** The decoder itself takes the initial layout, for log chunks too.

**Test.** `wire.TestAttemptOfFormat1KeepsItsGroupAfterItsShardHasMoved`.
