# The simulator lacked the leases of a snapshot

Seed 81038334 of 6b1de05 failed, with a node that copied a snapshot every 2 to 4 s and was not rebuilt in 30 s. Its first answer with records arrived 1.3 s after an installation,
over new connections. Its peers deleted every record that they were permitted to, once a second, so it needed the next snapshot. Servers instead pin the records that follow a snapshot until its
receiver has caught up, which `storage.TestRecordsStayPinnedWhileThePeerMakesProgress` covers.

The simulator now pins them from the fifth consecutive snapshot on. Pinning from the first would have removed the histories in which a lease is lost. The seed passes, with the same limit of 30 s.

An independent, model-run review found that model more lenient than the server: every peer pinned records, also after its restart. Now only the process that served the snapshot does,
so its restart, or a replacement of its own store, ends the lease. A server's other peers pin records too, once they have cut their state or received two reports of progress; the simulator omits that. The seed still passes.
