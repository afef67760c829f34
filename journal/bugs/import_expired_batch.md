# An outage ended an import with EXPIRED

**Found by** an independent, model-run test of import and the command line.

**Symptom.** With `request_window_s = 10`, an outage of 20 s ended the import, which should retry for 90 s.

**Cause.** A batch kept its request ID, and `EXPIRED` was final.

**Fix.** The batch is repeated with a new ID. The expired one has no effect in any later slot, so it cannot overwrite a later record.

**Test.** `importer.TestSessionReplacesOnlyAnExpiredRequestID`.
