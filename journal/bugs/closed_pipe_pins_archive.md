# An export into a closed pipe stopped pruning for a day

**Found by** a model-run test of the fix that gave exports a pin.

**Symptom.** After `export - --backup ARCHIVE --at TIME | head -1`, the archiver kept every base.

**Cause.** SIGPIPE ended the process before it had released its pin.

**Fix.** An export from an archive ignores that signal, and so ends with the error of its write.

**Test.** `archivetest.TestExportIntoAClosedPipeLeavesNoPin`.
