# A backup of 2^20 shards is slow (partly open)

**Cause.** Each of a group's 64 requests rewrote the whole manifest twice, so the bytes written were quadratic in the shards. Besides, every shard costs a message
from each of two replicas, a map of votes and 200 bytes of the manifest, even if it is empty.

**Fix of the first.** A manifest of over 16,384 shards is rewritten only once its new parts are as large as itself, or when it is complete. An interrupted command
repeats those parts. One run of each, with one key, three servers and a loaded host:

| | Duration | Written | Peak memory |
| --- | --- | --- | --- |
| Before | stopped after 200 s, about half done | 3.5 GB | 1.6 GB by then |
| After | 110 s | 1.0 GB | 3.4 GB |

**Open.** Runs of empty shards need one message and one entry, which changes the export protocol and the manifest's format.

**Tests.** `backup.TestBackupCopiesMoreShardsThanOneRequestCanList`. `admin.TestExportOfEmptyShardsTakesFewMessages` is expected to fail.
