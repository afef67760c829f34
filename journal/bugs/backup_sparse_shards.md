# The backup of a sparse store timed out

**Found by** an independent, model-run test of backup and restore.

**Symptom.** With one key in the cut and 1,000,000 written later, the export sent nothing for over 2 minutes.

**Cause.** The iterator of each shard had the bounds of the whole key space, so each seek stepped over all invisible entries up to the next
visible row.

**Fix.** The iterator has the bounds of its shards. An export that advances through empty shards or stored results also sends a message
every second.

**Test.** `storage.TestReadOfAnEmptyShardSkipsNoEntriesOfOtherShards` counts the entries that Pebble visits.
