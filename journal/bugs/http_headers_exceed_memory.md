# HTTP headers took a node beyond its memory budget

**Found by** an independent, model-run test of TLS.

**Symptom.** 100 connections without a certificate, each with 930 KB of headers, took a node with a budget of 256 MiB to 492 MiB.

**Cause.** net/http parses up to 1 MiB of headers, and gRPC 16 MiB, before any handler checks a role or reserves memory.

**Fix.** HTTP headers are limited to 8 KiB, gRPC metadata to 16 KiB and HTTP/2 frames to 16 KiB. An HTTP/2 connection without a certificate
gets four concurrent requests, whose bodies are discarded.

**Test.** `TestStartingServerIsLiveAndStops`, `TestAnonymousConnectionHoldsFewUnreadResponses`, `TestOversizedMetadataIsRefused`.
