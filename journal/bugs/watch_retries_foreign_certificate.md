# A watch retried a certificate of another CA for ever (partly open)

**Found by** a model-run reading of the Python client. Tests reproduced it in Go too.

**Symptom.** The watch yielded neither a batch nor an error, and logged a warning every 5 s.

**Cause.** Only the status `UNAUTHENTICATED` was final. gRPC reports a failure of TLS as `UNAVAILABLE`, with a text.

**Fix.** A watch ends if the certificate of every listed node fails verification. One does not suffice, since another cluster may have reused an address while the other nodes restart.
A Go watch also ends once all nodes have failed, and one with a TLS alert about the client's certificate.

**Cost.** A watch no longer waits for the renewal of certificates that have expired at all its nodes.

**Open.** If a Python client trusts the nodes and they refuse its certificate, as foreign or as expired, the watch still retries with warnings. In TLS 1.3 the alert follows the client's handshake. Against real nodes, grpcio 1.51 reported it
as "Endpoint read failed" or "Connection reset by peer", which a restart or a proxy causes too, and wrote the alert, such as "certificate expired", only to standard error.
A handshake outside gRPC is impossible, because `ChannelCredentials` does not expose the key. A node could return a status only by serving HTTP/2 to unauthenticated peers.

**Tests.** `client.TestWatchEndsIfACertificateIsOfAnotherAuthority`. In Python, `test_node_of_another_authority_ends_the_watch`, and `test_client_certificate_of_another_authority_ends_the_watch`, which expects the failure.
