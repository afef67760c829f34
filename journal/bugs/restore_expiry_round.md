# A node could miss the expired request IDs of a restore

**Found by** a reading of the code, and reproduced with a mock node only.

**Symptom.** A node stores the set, loses its disk, and takes its identity from peers whose call is still delayed. No later handshake
occurs, so it would admit a retry that the backup already includes.

**Cause.** [The phases of a restore](../restore.md) are repeated until they change no node, but the set was sent once.

**Fix.** The response says whether the set has grown, and `restore` repeats the round until none has. That costs one more round trip.

**Test.** `admin.TestExpiryReachesANodeThatLosesItsDiskDuringTheRound`.
