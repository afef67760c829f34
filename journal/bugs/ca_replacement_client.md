# The documented CA replacement cut off clients

**Found by** an independent, model-run test of TLS.

**Symptom.** After the last step, a Go client committed nothing, and said only "context deadline exceeded".

**Cause.** The procedure restarted clients only before their new certificates existed. A client gets certificates, not file names, so it
cannot reload them.

**Fix.** The procedure restarts clients after each change of their files. When a context ends while no endpoint is connected, the error
includes the connection errors.

**The earlier steps cannot be made to work.** The test's program reads its files once, and passes the parsed certificate in `Options.TLS`. The client never
learns a file name, and its only certificate is from the withdrawn CA. A node that still accepted it after step 4 would defeat the procedure.
With the restart after step 2, the same program keeps committing.

**Test.** `TestContextErrorNamesTheConnectionError`. The procedure has no test of its own.
