# The documented CA replacement cut off clients

**Found by** an independent, model-run test of TLS.

**Symptom.** After the last step, a Go client committed nothing, and said only "context deadline exceeded".

**Cause.** The procedure restarted clients only before their new certificates existed. A client gets certificates, not file names, so it
cannot reload them.

**Fix.** The procedure restarts clients after each change of their files. When a context ends while no endpoint is connected, the error
includes the connection errors.

**Test.** `TestContextErrorNamesTheConnectionError`. The procedure has no test of its own.
