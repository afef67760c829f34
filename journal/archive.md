# Continuous backup and restore to an instant

## Problem

A full backup of 40 TB takes nine hours, so a lost cluster lost at least that much, and a bad deploy had no undo.

## Choices

Only the chosen options were built.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What is archived | The merged feed, by slot range | Files by group must follow every move, join and removal, and nothing would check that a transaction is whole. |
| How it is read | An admin RPC in the files' encoding, which the archiver only compresses | `Watch` omits failed conditions, and makes a message of each change. |
| The index | The listing, with a directory for each hour | A manifest needs a lock or conditional writes, which not every storage has. |
| Two archivers | Both write, under random names, and a restore skips the overlap | A lease needs a clock. Two commands that resume one base in S3 likewise number their parts at random. |
| Request IDs | Only those ahead of their commit time are stored | The time limit of a [restore](restore.md) covers the rest, and an ID is 16 bytes that do not compress. |
| Applying the changes | The last state of each key in temporary Pebble stores, merged with the base | A replay needs no disk, but writes a key several times. A suspended command could then put back an old value while another opens the cluster. |
| Storage | Six file operations, on `minio-go` or the file system | The Go CDK has both drivers, but its file driver (v0.49) never syncs, and its listing skips a directory that it cannot read. |
| The S3 endpoint | Required | With a default, a forgotten variable sends a request, signed, to a provider that the user never chose. |

`minio-go` completes an upload whose source fails with `io.ErrUnexpectedEOF`, so a source's error is replaced. It also ignores `AWS_EC2_METADATA_DISABLED`.

## Measurements

All are from a host whose 32 cores had a load average of 15 to 105. [Performance](../docs/performance.md#backup-and-loading) has the final ones.

| Change | Archiver alone, trades/s on 1 and 4 cores |
| --- | --- |
| Compression on the receiving goroutine, 85% of its time | 283,000; 273,000 and 284,000 |
| A goroutine for each file, and an output buffer of full size | 295,000; 415,000 and 549,000 |

A backlog on real processes was read at 155,000, 170,000, 208,000, 228,000, 250,000 and 316,000 trades/s. Two runs are thus below 180,000. Each also reads up to 40% further trades
that it does not count. The serial part, `BenchmarkMerge`, took 1.9 µs of CPU per trade in a profile, so a core of its own should carry about 500,000; a third of it is the sort.
Neither 180,000 live trades/s nor a remote object store was measured. On five emulated regions with little load, the lag was 0.2 to 2.2 s.

## What failed

The S3 test first gave each SeaweedFS a random loopback address and fixed ports. It also listens on 127.0.0.1, so concurrent runs reached each other's volume servers and lost
objects. Two reads failed with an error. Two further runs never became restorable, presumably for the same reason; their logs were not kept. With ports of their own, 24 runs passed, three at a time on two cores.

## Limits of the design

- A restored key gets a new version, as after any restore: the loader writes through the public API. The archive and `export --at` have the old ones.
- One node merges the whole feed for an archiver, and the archive has no splits.
- Pruning [reads the oldest kept base](bugs/prune_deletes_needed_files.md) in full: once for each base, and at each attempt while that is damaged.
