# Streams to S3 took 64 MiB each, and failed with Google's storage

**Found by** a review of the code against the sources of its libraries.

**Symptom.** A backup to S3 allocated four buffers of 16 MiB for every part of every group. By the library's source, every backup to `storage.googleapis.com` failed.

**Cause.** The library allocates all buffers of a stream at its start. For that host it sends one request, and refuses an MD5 for an unknown size.

**Fix.** The package divides a stream itself, for every provider. A stream has one buffer of 8 MiB, and all share eight more. One that fits in a buffer takes one request.
Omitting the MD5 for Google was rejected, because such a request could not be repeated.

Peak memory of a backup of 240 MiB in twelve groups, in three alternating runs against a mock:

| Version | MiB |
| --- | --- |
| Before | 698, 846, 867 |
| Shared buffers of 16 MiB, in other runs | 768, 753, 744 |
| Shared buffers of 8 MiB | 546, 568, 557 |
| To a directory, in two other runs | 224, 218 |

The garbage collector doubles each buffer, so a further group should add about 16 MiB to what it needs with a directory.

**Cost.** With more than two busy groups, some wait for their part before they continue. Parts grow after 70 GiB of one shard, which a provider that requires equal parts refuses.

**Test.** `objectstore.TestStreamsShareTheirBuffersAndLeaveNoParts`, `TestStreamsToGoogleStorageHaveALengthAndAChecksum`. The latter uses a mock; nothing has run against Google's storage.
