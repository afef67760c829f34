# A backup of 2^20 shards was slow

**Found by** a model-run test at the stated limits.

**Cause.** Each of a group's 64 requests rewrote the whole manifest twice, so the bytes written were quadratic in the shards. Besides, every shard cost a message
from each of two replicas, a map of votes and 200 bytes of the manifest, even if it was empty.

**Fix.** A manifest of over 16,384 shards is rewritten only once its new parts are as large as itself, or when it is complete. An interrupted command repeats those parts.
A run of empty shards takes one message if the command asks for that, and empty shards share their votes. Once version 6 is active, a backup of over 65,536 shards has format 4, whose manifest lists the empty ones in runs.

One run of each, with one key, three servers and a loaded host. The last two rows ran one after the other.

| | Duration | Written | Peak memory |
| --- | --- | --- | --- |
| Before | stopped after 200 s, about half done | 3.5 GB | 1.6 GB by then |
| Fewer rewrites | 130 s | 1.0 GB | 2.6 GB |
| Also runs and shared votes | 15 s | under 1 MB | 0.43 GB |

**Cost.** The fifth release refuses a backup of format 4. A shard with rows costs as much as before.

**Tests.** `backup.TestBackupCopiesMoreShardsThanOneRequestCanList`, `TestManifestListsVeryManyEmptyShardsInRuns` and `admin.TestExportOfEmptyShardsTakesFewMessages`.
