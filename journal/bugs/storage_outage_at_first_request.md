# A command failed if an outage of S3 included its first request

**Found by** a model-run test of the operator's tools. The manual had been narrowed to match.

**Symptom.** A backup that started in an outage of 10 s exited after 3 s. It survived the same outage 1.5 s later.

**Cause.** Until a request had succeeded, it got only six attempts, so that a wrong endpoint was reported soon.

**Fix.** Every request is repeated for 45 s. After six attempts without any success, a failure of TLS or of a role's credentials is returned, and any other is logged.
A name that does not resolve is repeated too, since a service without running instances may have no address.

A model-run test of this fix found that the warning blocked an archiver for good if its standard error was a full socket: it went to the default logger of `slog`, past the archiver's queue.
The archiver now replaces the default loggers as the server does, including that of gRPC.

**Cost.** A wrong host or port fails after 45 s instead of 3 s, with a warning at 3 s.

**Tests.** `objectstore.TestFirstRequestSurvivesAnOutage`, and `TestArchiverRepeatsItsFirstRequestWithFullLogSocket` in `cmd/forestamp`. `TestOnlyTransientErrorsAreRepeated` had required the early failure, and no longer does.
