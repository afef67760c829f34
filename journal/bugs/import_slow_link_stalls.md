# An import of large values failed on a working link of 2 Mbit/s

**Found by** an independent, model-run test of import.

**Symptom.** An import of 20 values of 1 MB exited 4 after about 105 s. `restore` has the same loader.

**Cause.** The window began with 64 requests and kept at least 4, whatever their size. They shared the link, so all exceeded the timeout of 10 s.

**Fix.** A batch counts by its size. The window begins at 1 MiB, and failures or a latency above 2.5 s shrink it to a single request.
Revocations have their own window, so that their quick replies do not enlarge that of the batches. That import now takes 89 s.

A first version counted every request as at least 256 KiB, and a revocation's `ID_REUSED` as a failure. A resumed import of 200,000 small
records then took 2.2 s instead of 1.0 s, because few revocations ran at a time.

The cost is four more round trips until the window is full. 150 MB into `forestamp dev` took 8.7, 7.1 and 6.7 s instead of 6.9, 7.7 and 5.8 s,
in alternating runs of that first version on an overloaded host.

**Test.** `importer.TestLoadRunsAtTheRateOfASlowLink`, `TestAnsweredRevocationsDoNotShrinkTheWindow`.
