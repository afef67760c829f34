# After a restore from a cluster whose time was ahead, a consumer missed new appended keys

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The source's clocks were 10 minutes ahead. After a migration to correct clocks, which is the manual's remedy, new appended keys sorted before the restored ones. A scan after the cursor returned nothing, without any error.

**Cause.** An appended key ends with its position, which begins with cluster time. The restore considered a source that was ahead only for request IDs.

**Fix.** If the backup's slot is ahead of the new cluster's time, `restore` first searches the rows for the highest position between the two. It waits for one that is at most a minute ahead, and otherwise refuses before it closes the cluster.
`--allow-future-keys` overrides that. `import` applies the same rule to each key as it reads it, and stops as at a bad record.

An export has no slot to bound the search, and 1.2% of all hashes read as a future position. `import` therefore counts the keys with a hash tag that end with as many hexadecimal digits and are no position, and takes a key for appended only
if a hash among that many would be so near with a probability under 1 in 10,000. By that bound, about 1 in 700 imports of a million hashes is refused wrongly. Without such hashes, a key with exactly 28 digits counts up to a lead of 20 years.

A model-run test of this fix found two mistakes in its first version:

- Keys without a hash tag counted as hashes, although none can be refused. After 1,000 keys `processed/POSITION`, which an export sorts first, a key that was a day ahead passed.
- The lead had no limit, so IDs of 28 digits that begin with the Unix time in milliseconds were refused as 46 to 57 years ahead. A limit alone would have made them count as hashes and hide other keys, so only a suffix that is no position counts now.

**What remains (open).** An appended key passes unnoticed only if it is over 20 years ahead, or if it is far ahead and its prefix ends with a hexadecimal digit or the input has tagged hashes of 28 digits. No rule on the text can tell it from a hash.

| Option | Why not |
| --- | --- |
| Start the new cluster's time at the backup's | The restore is the only way to undo a step ahead |
| Rewrite the keys | Values and other systems may refer to them |
| Refuse every backup that is ahead | Most have no such key |
| Only a fixed limit on the lead for `import` | With one year, every 18,000th hash would be refused |

**Cost.** One more pass over a backup that is ahead. A key that only looks appended also counts.

**Tests.** `backup/appended_keys_test.go` and `importer/appended_keys_test.go`, whose last two tests are expected to fail.
