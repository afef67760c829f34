# A burst of unary puts under 128 KiB exceeded the memory budget

**Found by** an independent, model-run test of the clients, in 5 of 5 runs. 12,000 concurrent puts of 100 to 125 KB took a node to between 1,150 and 1,864 MiB of a budget of 1,024.

**Cause.** A message that fits its stream's window had no reservation until it was complete. An HTTP/2 client interleaves its streams, so all were nearly complete at once.

**Fix.** Such a message reserves its size from a pool of its own while it arrives, or is refused. The pools for calls would have let slow uploads delay other clients.
One message per connection is exempt, so no other client can cause the refusal of a lone call or of the Go client's stream. The same burst peaked at 520 MiB, and 476 calls committed (one run).

**Cost.** A connection can upload about 200 messages of 125 KB at once with the default budget. The exemption was bounded only by the limit on connections,
and two connections could fill the pool; see [the later fix](slow_uploads_refuse_small_puts.md).

**Test.** `api.TestConcurrentSmallUploadsAreBounded`.
