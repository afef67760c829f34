# A shortage of descriptors stopped the node as if a file were lost

**Found by.** A model-run review of the file monitor.

**Cause.** `runFileMonitor` made any error fatal that two consecutive checks returned, such as `EMFILE` from the listing of a directory.

**Fix.** `EMFILE`, `ENFILE` and `ENOMEM` skip one check. Other errors stay fatal.

**Test.** `storage.TestFileMonitorOutlastsOnlyAShortageOfResources`.
