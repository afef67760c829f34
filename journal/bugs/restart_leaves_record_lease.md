# A lease that nobody released kept deleted values beyond the erasure bound

**Found by** an independent, model-run test of storage. A reading of the code found the two cases with a pending cut.

**Symptom.** A replica was restarted just after its rebuild. With `erasure_bound_s = 120`, both peers still had a later deleted value in a record file after 125 s, although all nodes were healthy.

**Cause.** Peers pin their records for a replica that is behind, until it releases them or for 10 minutes. Only the old process knew that a release was due, and a lost release was not repeated.

**Fix.** A lease ends a quarter of the erasure bound after the last progress, if that is sooner. Records are kept that long anyway, so no lost message can extend the bound.
Every process also begins with a release due, and repeats it until each peer has acknowledged it. With a bound under 40 minutes, an interrupted copy can be resumed for less than 10 minutes.

At first a new process counted as behind. It then reported progress for 5 s, so a healthy node that crashed in that time left a new lease, and one test of full disks timed out.

A request for a snapshot pinned all records through the same field as the progress reports. A failed cut therefore left that pin for 10 minutes, and a report could move it before a slow source had its cut.
The pending request now pins the records by itself, and only while it runs.

**Tests.** `storage.TestLeaseOfASilentPeerEndsWithinAQuarterOfTheErasureBound`, `storage.TestPendingCutPinsAllRecordsUntilItFails`, `replica.TestReleaseOfALeaseIsRepeatedUntilThePeerAcknowledgesIt`.
