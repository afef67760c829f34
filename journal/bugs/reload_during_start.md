# A reload just after a start left the node stopped

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** SIGHUP within about 10 ms of the start terminated the server, which systemd documents as a clean exit.

**Cause.** The signal arrived before its handler was installed.

**Fix.** No Go program can handle a signal before its runtime starts, so the unit has `RestartForceExitStatus=SIGHUP`. The process has not
opened its data by then. systemd itself was not run.

**Test.** `TestUnitRestartsAServerThatAnEarlyReloadTerminates` checks the unit file.
