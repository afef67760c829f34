# Slot records of format 5

## Problem

A change feed must join a transaction's entries across groups, and a shard move must install rows and stored results with their original versions. A record
had no participants and one version per attempt. Records are also 40% of the disk writes, 4 KB per trade on five replicas, and S2 skips them because they shrink by less than a third.

## Bytes

The records of one replica of each of three groups, after 34,000 transactions of the exchange workload at 2,000 trades/s, in bytes per trade:

| | Format 3 | Format 5 |
| --- | --- | --- |
| Values | 413 | 413 |
| Reports, before encoding | 166 | 167 |
| Stored result | 77 | 79 |
| Keys and headers, less what reports omit | 152 | 95 |
| Total | 808 | 755 |

That is 7%, with the participants and the position included. Entries now omit the request ID outside the home group, the home partition if the first write is in it,
most of an attempt ID that is near the previous one, 8 bytes of a report's write version, and a key's common prefix with the previous key. Only their sum was measured.
Records had 5.6 entries here; at a higher rate more entries share an ID prefix and a version.

The rest is the users' data and a SHA-256. These were not built:

- An `add` as its digits alone would save about 150 bytes, but catch-up and the feed would then have to read each key.
- A moved value is in its source's report and in its target's write. Those are on different nodes, and the report must survive a crash.

## CPU

Nanoseconds per trade and replica, on a busy shared host. Both encodings alternated in one process on the same entries in the cache; each figure sums the best of 25 passes, and the ranges are of three runs.

| Variant | Encode, format 3 | Encode, format 5 | Decode, format 3 | Decode, format 5 |
| --- | --- | --- | --- | --- |
| Key prefixes byte by byte | 192 to 210 | 259 to 280 | 1,014 to 1,094 | 1,142 to 1,248 |
| By words, with a faster `ReadIndex` (chosen) | 174 to 183 | 215 to 226 | 912 to 960 | 1,013 to 1,072 |

With entries that were not in the cache, the two releases' binaries encoded in 289 to 383 and 370 to 576 ns. Encoding thus costs at least 42 ns more, and
a copy, checksum and write of 53 fewer bytes save about 30 (0.55 ns per byte, measured apart). Only catch-up and pulls decode. The goal of no more CPU is missed by 0.02 to 0.3% of the 260 µs of a trade on five replicas.

The first version hashed the first key to compare it with the home partition, and parsed each report's version. With byte-wise prefixes it had 750 bytes, and took 401 to 557 ns
against 291 to 353. The executor now passes a flag, and the encoder compares one word.

## Extension

Nothing stored is skipped: a replica that ignored a field would diverge. A record entry and a program begin with flags, a stored result with a marker, and a logged
message has a section, so that one decoder reads every version with the later fields as zero. An unknown flag, marker, field or version is an error. Reports have no version of their own:
all replicas must build equal bytes, so a flag of the program selects any new field.

The version of a write is stored only in an install. A bit in each write's header would have cost a byte for keys from 32 bytes on.
