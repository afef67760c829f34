# A value that differs on one replica is served (open)

**Found by.** The project's own [journal](../quarantine.md). A value that changed on one replica, behind valid checksums, was read in that region and copied until the scrubber reached it.
[Digests of effects](../effect-digests.md) now stop the replica within 1 s of the first use. The answers until then are still wrong.

**Cause.** Each region executes by itself and answers from its own copy. Replicas compare their effects only afterwards.

**What was tried.** A model-run sweep damaged each file of a small closed directory, opened it and compared every row, result, record and log chunk with a model. It flipped bits, zeroed
sectors, moved pages within a file, and copied files over others of their kind. Only the last gave wrong answers, [for tables](table_of_another_file.md). After that fix, 933 of 1,712 changes
were reported and the others were harmless.

A later model-run reading followed each cause to its check, and found three gaps. A test in `storage` showed the wrong result of each before its fix.

| cause | what stops it |
| --- | --- |
| Damaged, lost or misdirected write of a row file | A page's checksum covers its file and position, and no page is written twice. |
| Wrong entry of the point index | The read compares the key, and otherwise uses the ordered index. |
| Damaged, lost or misdirected write of the vote log | Salted frames with sequence numbers. |
| Damage in transit | Frames between nodes and chunks of snapshots have a CRC-32C, also without TLS. `incoming/` has the files and checks of a store. |
| **Gap:** a valid block of another table, under the right footer. A read returned 200 for 300. | Each table now has a file of page checksums, which every read verifies. `TestTableWithTheBlocksOfAnEarlierOneIsReported`, `TestPageThatChangesInAnOpenTableIsReported` |
| **Gap:** a valid block of other slots, in a record file without an index. A read omitted one slot's writes. | The scan requires ascending slots. `TestMisplacedRecordBlockIsReported` |
| **Gap:** a flipped bit in a cached row, which the scrubber never reads. | A checksum of its version and value; the row is read again. `TestFlippedBitInACachedRowIsNotServed` |

These cost 2 bytes per cached row and per page of an open table, and a small file per table. Tables of earlier releases, and those written just before a power loss or onto a full disk, lack that file until they are compacted.
`BenchmarkTrades`, at 20,000 trades/s for 20 s on a loaded host, took 27.9, 29.4 and 34.1 µs per trade before, and 27.9, 32.0 and 31.8 after, in alternation.

**What remains** is a fault in other memory (execution, the write buffer, a lost entry of an index or filter), or a change that recomputes the checksums, as in the test.
The replica is then valid by itself, so only another region can tell.

A prototype made the coordinator wait for equal results from two regions. It ran `exchange.toml` with its pauses and clock errors, but with 10 nodes, 500 trades/s for 20 s and no hot accounts.
The runs alternated, on a host with a load average of about 60 on 32 cores.

| ratio, worst region | first result | two equal results |
| --- | --- | --- |
| median | 1.12, 1.12, 1.54 | 1.25, 1.25, 1.33 |
| p99.99 | 1.65, 1.69, 3.09 | 3.18, 2.74, 3.14 |

It exceeded 2.5 round trips in every run, since a pause in either region now delays the call. In the test, reads of the altered key got no reply, because only two regions load a read's values.
It was not kept. This does not prove a fix impossible: results from three regions might keep the tail, at the cost of a third disk read per read and of large results between regions, which delay votes.
But two equal results prove nothing if one replica has copied the other, so records and snapshots would need two sources too, and a bare majority of two could then not catch up.

A later prototype [accepted any second region](../result-confirmation.md), and kept the tail under 2.5.

A wrong value also travels in reports to other groups. That normally reaches one replica there, in the same region, which its majority then outvotes. If other regions
have subscribed to the wrong replica's reports, a majority can take it, but [does not outvote the correct replica](report_outvotes_correct_replica.md).

**Test.** `localcluster.TestValueThatDiffersOnOneReplicaIsNeverServed`, an expected failure.

**Why it stays.** A replica that is valid by itself cannot tell, and both prototypes that asked a second region failed to close the bug: a wrong report or a copied write makes two regions agree on the wrong value.
Only a majority of independent executions would, and a bare majority could then neither answer nor catch up, so the store would no longer survive the loss of a minority of its regions.
