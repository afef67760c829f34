# After a restore from a cluster whose time was ahead, a consumer missed new appended keys

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The source's clocks were 10 minutes ahead. After a migration to correct clocks, which is the manual's remedy, new appended keys sorted before the restored ones. A scan after the cursor returned nothing, without any error.

**Cause.** An appended key ends with its position, which begins with cluster time. The restore considered a source that was ahead only for request IDs.

**Fix.** If the backup's slot is ahead of the new cluster's time, `restore` first searches the rows for the highest position between the two. It waits for one that is at most a minute ahead, and otherwise refuses before it closes the cluster.
`--allow-future-keys` overrides that.

| Option | Why not |
| --- | --- |
| Start the new cluster's time at the backup's | The restore is the only way to undo a step ahead |
| Rewrite the keys | Values and other systems may refer to them |
| Refuse every backup that is ahead | Most have no such key |
| Check `import` too | An export has no slot to bound the search, so keys that end with a hash would be refused at random |

**Cost.** One more pass over a backup that is ahead. A key that only looks appended also counts.

**Tests.** `backup.TestAppendAfterARestoreSortsAfterTheRestoredKeys` and `backup.TestRestoreRefusesAnAppendedKeyThatIsFarAhead`. `TestAppendAfterAnImportSortsAfterTheImportedKeys` is expected to fail.
