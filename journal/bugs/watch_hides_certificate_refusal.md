# A watch never ended when its certificate was refused

**Found by** a model-run test of the clients and the change feed.

**Symptom.** With a certificate whose role was misspelled, a Go watch yielded neither a batch nor an error.

**Cause.** A watch waits for a connected commit stream, whose status the clients reduced to text.

**Fix.** Both clients keep that status. A watch ends once every endpoint has failed, and one with `UNAUTHENTICATED`. Without `OnInterruption`, a Go watch logs its other failures through `slog`,
those of a TLS handshake included. It now also sends `Options.Metadata`.

**Cost.** None.

**Tests.** `client.TestWatchEndsIfItsCertificateIsRefused`, and in Python `test_refusal_of_the_certificate_ends_the_watch`.
