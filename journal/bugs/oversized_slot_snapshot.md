# A slot that records could not carry forced a snapshot

An independent, model-run test found it on real processes. 24 requests of 500 bytes, each adding to eight values of 1 MB, made a replica that
missed them copy the whole store.

**Cause.** An answer could not split a slot, so one with over 63 MiB of effects, or 32 MiB of deferred ones, was reported as deleted.
[Read allowances](cross_group_read_burst.md) make such a slot rare, but many coordinators can still fill one.

**Fix.** A large slot travels in fragments, each with the entries of a range of attempt IDs. Every replica has an entry for every write,
so the fragments may come from different peers. The receiver holds one such slot at a time.

**Tests.** `execution.TestRecordsCarryASlotThatExceedsAFrame` and `storage.TestTruncatedRecordReadContinuesAfterItsLastEntry`.
