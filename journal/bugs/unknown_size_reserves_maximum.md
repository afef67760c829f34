# Messages of unknown size took the memory of the largest message

Found by an independent, model-run reading of the API. A chunked or gzip put of 150 KiB was `OVERLOADED` beside three pending writes of 1 MiB.

**Cause.** A chunked body over 16 KiB and a gzip message over 128 KiB reserved 8 MiB of the 11 MiB for large messages. Only one could
arrive at a time, and none could use the part for messages up to 256 KiB.

**Fix.** A chunked body reserves for 256 KiB, 2 MiB and 8 MiB in turn. A gzip message reserves its own size, and then the size that its
trailer states. Each releases one reservation before it waits for the next, and its waits share the bound of 1 s.

**Tests.** `TestMediumMessageOfUnknownSizeDoesNotWaitForLargeMessages`, `TestChunkedBodyOfAnySizeUpToTheLimitIsAccepted`.
