# An extensible peer protocol

## Problem

A message of version 2 was its kind followed by its fields, with no length. A node could skip nothing, so every added field meant a new
version and a full stop.

| option | why not, or result |
| --- | --- |
| Protocol Buffers | Not built. Generated code copies every byte slice and allocates every message; batches and reports now alias their frame. |
| a tag per field | Not built. It allows removing fields, at a byte and a branch for each. |
| versions negotiated per connection | Not built. Relays would translate between versions, and every release would keep the old encoders. |
| **a length per message** | Four bytes. Fields can only be added at the end. |

The length has a fixed width, because a varint would move each message after it is encoded. A missing field is detected only on the error
path of each primitive, so a present one costs nothing more. `BenchmarkFrame` encodes and decodes a frame of 11 messages: 2.5 to 2.7 µs against
1.9 to 2.1 before, three runs each on a busy host. At under two frames per trade that is about 1 µs of 400.

A relay decodes and encodes again, so one of an earlier release drops what it does not know. Passing the bytes through would avoid that, but a
feature must tolerate an old receiver anyway. The vote log keeps format 2: a replica must never skip a part of its own log.
