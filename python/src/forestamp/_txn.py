from __future__ import annotations

import operator

from .v1 import forestamp_pb2 as pb


def _encode_value(value: str | bytes) -> bytes:
    # Protobuf would take None for an empty value.
    return value.encode() if isinstance(value, str) else bytes(memoryview(value))


def _encode_integer(value: int) -> int:
    # Protobuf would take None for an absent field, and an absent delta is 0.
    return operator.index(value)


class Txn:
    """A one-shot transaction: if all conditions hold, all operations apply in order; otherwise nothing does.

    Each method appends to the transaction and returns it. A str value is encoded as UTF-8.
    """

    def __init__(self) -> None:
        self.message = pb.CommitRequest()

    def if_exists(self, key: str) -> Txn:
        """Require that key exists."""
        return self._add_condition(pb.Condition(key=key, exists=True))

    def if_absent(self, key: str) -> Txn:
        """Require that key does not exist."""
        return self._add_condition(pb.Condition(key=key, exists=False))

    def if_value(self, key: str, value: str | bytes) -> Txn:
        """Require that key exists and has value."""
        return self._add_condition(pb.Condition(key=key, value_bytes=_encode_value(value)))

    def if_version(self, key: str, version: int) -> Txn:
        """Require that key has version; 0 means absent."""
        return self._add_condition(pb.Condition(key=key, version=_encode_integer(version)))

    def if_at_least(self, key: str, minimum: int) -> Txn:
        """Require that the integer value of key, 0 if absent, is at least minimum."""
        return self._add_condition(pb.Condition(key=key, at_least=_encode_integer(minimum)))

    def if_at_most(self, key: str, maximum: int) -> Txn:
        """Require that the integer value of key, 0 if absent, is at most maximum."""
        return self._add_condition(pb.Condition(key=key, at_most=_encode_integer(maximum)))

    def get(self, key: str) -> Txn:
        """Read key, including the effects of earlier operations."""
        return self._add_operation(pb.Operation(get=pb.Operation.Get(key=key)))

    def scan(self, prefix: str, start_after: str = "", limit: int = 1000) -> Txn:
        """Read up to limit keys after start_after that have prefix, which must contain a {hash tag}."""
        return self._add_operation(pb.Operation(scan=pb.Operation.Scan(prefix=prefix, start_after=start_after, limit=limit)))

    def put(self, key: str, value: str | bytes) -> Txn:
        """Set key to value."""
        return self._add_operation(pb.Operation(put=pb.Operation.Put(key=key, value_bytes=_encode_value(value))))

    def delete(self, key: str) -> Txn:
        """Remove key if it exists."""
        return self._add_operation(pb.Operation(delete=pb.Operation.Delete(key=key)))

    def add(self, key: str, delta: int) -> Txn:
        """Add delta to the decimal integer value of key, 0 if absent."""
        return self._add_operation(pb.Operation(add=pb.Operation.Add(key=key, delta=_encode_integer(delta))))

    def move(self, source: str, target: str) -> Txn:
        """Rename source, which must exist, to target, which must be absent."""
        return self._add_operation(pb.Operation(move=pb.Operation.Move(key=source, target=target)))

    def _add_condition(self, condition: pb.Condition) -> Txn:
        self.message.conditions.append(condition)
        return self

    def _add_operation(self, operation: pb.Operation) -> Txn:
        self.message.operations.append(operation)
        return self
