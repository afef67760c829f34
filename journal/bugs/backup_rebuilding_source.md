# A backup failed when its source finished rebuilding

**Found by** a reading of the code, and reproduced with mock replicas only.

**Symptom.** "The store of its source was replaced; start a new backup", although no store was.

**Cause.** A replica admits requests some seconds before its rebuild is durable, and until then reports a `store_first_slot` of 0. If it
supplied a group and its rebuild ended before the other groups did, the final check saw another value.

**Fix.** The backup takes no part from a replica that reports 0, and uses the next one. Accepting a change from 0 was rejected: the
replica may have been quarantined and rebuilt meanwhile. A cluster with one region has no scrubber and always reports 0.

**Test.** `backup.TestBackupAvoidsASourceThatHasNotFinishedRebuilding`.
