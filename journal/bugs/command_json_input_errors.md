# --json printed no JSON for invalid input

**Found by** an independent, model-run test of import and the command line.

**Symptom.** An invalid statement, argument or flag gave only text on standard error.

**Cause.** Only the errors of the client were printed as JSON.

**Fix.** Such an error is also printed as `INVALID`, `NOT_COMMITTED`.

**Test.** `TestInputErrorsArePrintedAsJSON` in `cmd/forestamp`.
