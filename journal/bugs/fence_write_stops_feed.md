# A request that named the import fence of a joining group stopped the feed

**Found by** a model-run test of the clients' roles.

**Symptom.** A read-write client put a key and that fence in one bulk transaction, and the operator canceled the change. Every watch and the archive then failed at that position for good.

**Cause.** The feed reads no joining group, and the merger required an entry of every participant. The nodes of a joining group need not run either, so such an attempt could also stay pending.

**Fix.** A node refuses the fence of a group that is not active. For a joining group that is `UNAVAILABLE`, since an import may know of the activation first. The merger requires no entry
of a group that it does not read, so a feed that holds such a transaction continues. If that group was the home group, the request ID is lost, and the feed derives one from the position.

The other inputs that reach the feed were checked by reading: keys are valid UTF-8, other values are sent as bytes, system keys are filtered, and no receiver limits a transaction's size.

**Cost.** None.

**Tests.** `txn.TestOnlyTheFenceOfAnActiveGroupIsAdmitted`, `feed.TestMergerPassesAnAttemptWithTheFenceOfAJoiningGroup`.
