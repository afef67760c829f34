# Slow uploads caused refusals for other clients, and many connections exceeded the memory budget

**Found by** an independent, model-run test of [the bound on small uploads](unary_uploads_exceed_memory.md).

| Load | Before, in two runs | After, in one run |
| --- | --- | --- |
| Three connections of 8 Mbit/s start 200 puts of 100 KB each; another sends ten bursts of 20 puts of 50 KB | 8 to 16 refusals in three of the bursts | none |
| 10,000 connections each send one put of 125 KB at 20 KB/s | 1,380 and 1,426 MiB of 1,024 | 624 MiB |

**Cause.** The pool admitted uploads in order of arrival, and two connections could fill it. One message per connection was exempt from it.
Also, the check for stalled uploads ignored a large upload that a client sends before its small ones.

**Fix.** Only messages up to 8 KiB are exempt. A full pool revokes buffers of connections that use more or are slow, which frees them at once.
A stream message without memory is received in runs of whole fields of up to 8 KiB, so its small calls are not refused, and only its longer calls use that pool.
The check for stalls does not run during a large upload, which has its own timeout.

A first version kept the exemption for one stream message per connection. It passed both loads, but left the memory of many streams unbounded.

**Cost.** In the second load 98% of the puts are `OVERLOADED`. A compressed stream message over 8 KiB cannot be split, so it is refused while
the 5.5 MiB for stream messages are in use. The calls before a malformed field of a split message run. The CPU cost of splitting was not measured.

**Tests** in `api`: `TestUploadsOfManyConnectionsAreBounded`, `TestConnectionsWithManyUploadsLeaveMemoryForAnother`, `TestUploadDisplacesAnEqualOneOnlyIfThatIsSlow`,
`TestSmallCallsOfABatchNeedNoMemoryForUploads`, `TestSlowUploadIsRefusedAfterTheRevocationOfItsBuffer`, `TestStalledSmallUploadLosesItsConnection`.
