# A second peer verifies each part of a snapshot

## Problem

A snapshot took each range from whichever peer was free. With wrong rows on one of three peers, a test found some of them in the copy. With three regions a
wrong row could thus reach a majority.

## Design

The receiver hashes the chunks of each part of up to 64 MiB, and asks another peer for the hash of the same rows at the same cut. It ingests nothing before that.
`snapshot.arbiter` decides, without I/O.

| question | choice | rejected |
| --- | --- | --- |
| No second peer | Wait 10 s once, then go on, and report the copy as unverified | Waiting for good: no peer can cut while another group is down, or while this one has no quorum. |
| Two peers differ | Ask all others; the largest set wins | Asking only a third: four peers can split two against two. |
| A tie | Refuse, name the key, and repeat with a new cut, the differing range first | Resuming the cut, which no write can repair. |
| The peer that differed is gone at the next attempt | `DISPUTE` keeps the names, so the other is still refused until an operator deletes the file | Keeping that in memory or in `incoming/`: a restart or a new cut would make the contradicted rows merely unverified. |
| A named peer never answers again | Accept the rows that would win whatever it answered | Waiting for every named peer. A comparison begins one against one, so one wrong peer of four got all four named, and after its stop the three others were refused for good. |

Replicas delete expired results at different times, so a snapshot now omits them. The records and deferred attempts differ between replicas, and are not verified.
Two peers also agree if one has taken an unverified copy from the other.

## Cost

`BenchmarkSnapshot`: 2 GB, four sources at 64 MiB/s, six streams each, 190 ms. The host had a load average of 70 to 100, on cores that other tests used too.
Each version ran alternately with the unverified one.

| version | MB/s | CPU seconds per GB, all ends |
| --- | --- | --- |
| Unverified | 141, 229, 220; 231, 231, 134 | 13.3, 15.6, 11.9; 13.3, 13.3, 16.4 |
| The hash is requested after the part | 131, 127, 162 | 18.8, 22.4, 18.1 |
| The hash is requested with the part | 220, 221, 221 | 19.2, 19.5, 19.7 |

I expected the many streams to hide a request that follows its part. They did not; probably the fair rate limiters keep the streams in step, so that all copy and then all hash.
A concurrent request needs the end of the part in advance, so a part ends with the chunk that reaches a size, which is the same chunk on equal replicas.
The 6 s per GB are twice the estimate from the scrubber's cost. The peers read each row twice in all, under a second limit of `snapshot_rate_mib_per_s`.
