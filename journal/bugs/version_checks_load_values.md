# Requests that need only versions loaded whole values

**Found by** a model-run test at the stated limits.

**Symptom.** Two writes per second, each with 1,024 `exists` conditions on values of 1 MiB, made a node with three cores refuse 95% of the puts of an unrelated key.
`version` conditions, `put` and `delete` loaded values in the same way.

**Cause.** A row holds its version before its value. The store read and decompressed the whole row, in the prefetch and again in the load, and only then omitted the value.
No limit counts a value that the request does not need, so a request of 20 KB read 2 GiB on each replica.

**Fix.** One batch reads and decompresses about 1 MiB of the rows above 16 KiB whose values it may omit. Of each further one it reads three pages, and takes the version from the first literal
of the S2 block. That holds for the point index, the ordered index and the prefetch. No format changes.

Charging those values to the limit of 8 MiB was rejected: valid requests would start to fail, and the replicas of two releases would disagree.

**Cost.** A prefetch no longer brings more than 1 MiB of long rows into the page cache. A row whose version S2 has encoded as a copy is still loaded whole; that needs five equal bytes in it.

**Test.** `TestReadOfVersionsLoadsFewValues`.
