# A move did not end while a partition gained keys faster than it copied

**Found by** a model-run reading of the code. A test of one store reproduced the cause; no cluster has shown it.

**Cause.** The listing of rows advanced at the pace of the copy, and also listed the keys that were written after the mirror's start, which need no copy. A partition that gained ascending keys faster than that had no last page.

**Fix.** A page omits the mirrored rows that precede its first older one. Each page thus passes an older row, of which there are finitely many, or copies nothing. The ordered index has only the address of most rows,
so omitting all mirrored ones would read every row a second time. A wrong omission would lose a row, so the simulator omits all of them, and its seeds with moves pass.

**Cost.** One row read per page of 32,768 keys, and one for each omitted key, up to 32 MiB per page. The keys must be appended more slowly than two replicas read them. That rate was not measured.

**Test.** `storage.TestListingEndsWhileAPartitionGainsKeys`.
