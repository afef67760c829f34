# A finalizer that used a Python client blocked the exit

**Found by** an independent, model-run test of the clients, as a lead.

**Symptom.** The interpreter never exited if a `__del__` method, or a suspended generator's `with` block, closed a `Client`. About 900 exits
with a client that was merely left open did not hang.

**Cause.** The call waited for the event loop's daemon thread, which does not run during finalization.

**Fix.** During finalization `close` returns at once, and other methods raise `RuntimeError`. Handlers of `atexit` run earlier, and work.

**Test.** `test_finalizers_do_not_block_the_exit`.
