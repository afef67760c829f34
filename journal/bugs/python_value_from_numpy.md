# The Python client stored a NumPy integer as its raw memory

**Found by** a model-run test of the clients.

**Symptom.** `put` of a cell of a pandas column stored `b'd\x00\x00\x00\x00\x00\x00\x00'` for 100, and a later `add` failed with `NOT_INTEGER`.

**Cause.** Every object with the buffer protocol counted as bytes.

**Fix.** A value must be `str`, `bytes`, `bytearray` or `memoryview`. Testing the buffer's format instead would still have taken `numpy.uint8(100)` for the byte `d`. A `bool` is no longer an integer operand.

**Test.** `test_number_with_the_buffer_protocol_is_refused_as_a_value` in `python/tests/test_txn.py`.
