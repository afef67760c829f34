# An archiver stayed on a node that was cut off and had a late clock

**Found by** a model-run test of backups.

**Symptom.** The archiver stored nothing, logged nothing, and reported a lag of -15 s.

**Cause.** A node ended a stalled feed only if its own cluster time was past the position, so that a start in the future is no stall. A node without peers has only its wall clock. The archiver also measured its lag by that clock.

**Fix.** A node that is not ready ends a stalled feed whatever its time. The archiver takes the cluster time only from a response that advances the archive.

**Cost.** None.

**Tests.** `feed.TestStalledWatchEndsSoonerOnANodeThatIsNotReady`.
