from __future__ import annotations

import operator
from collections.abc import Iterable
from datetime import datetime, timedelta

from ._result import UNIX_EPOCH
from .v1 import forestamp_pb2 as pb


def list_keys(keys: Iterable[str]) -> list[str]:
    """Return a copy of keys, which may be an iterator or change during a call."""
    if isinstance(keys, str):
        raise TypeError(f"keys is the str {keys!r}, expected an iterable of keys")
    return [check_key(key) for key in keys]


def check_key(key: str) -> str:
    """Return key if it can index Result.versions. Protobuf also takes bytes."""
    if not isinstance(key, str):
        raise TypeError(f"key is {key!r}, expected a str")
    return key


def _encode_value(value: str | bytes) -> bytes:
    # Protobuf would take None for an empty value, and bytes() would copy the memory of a NumPy number or array.
    if not isinstance(value, (str, bytes, bytearray, memoryview)):
        raise TypeError(f"value has the type {type(value).__name__}, expected str or bytes; pass str(value) for an integer")
    return value.encode() if isinstance(value, str) else bytes(value)


def _encode_integer(value: int) -> int:
    # Protobuf would take None for an absent field, and an absent delta is 0.
    if isinstance(value, bool):
        raise TypeError(f"operand is {value}, expected an integer")
    return operator.index(value)


def _encode_time(time: datetime) -> int:
    if not isinstance(time, datetime) or time.utcoffset() is None:
        raise TypeError(f"time is {time!r}, expected a datetime with a time zone")
    return (time - UNIX_EPOCH) // timedelta(microseconds=1)


class Txn:
    """A one-shot transaction: if all conditions hold, all operations apply in order; otherwise nothing does.

    Each method appends to the transaction and returns it. A str value is encoded as UTF-8.
    """

    def __init__(self) -> None:
        self.message = pb.CommitRequest()

    def use_snapshot(self, *, max_staleness: float | None = None, min_position: str | None = None, local_only: bool = False) -> Txn:
        """Let the client's region answer this read alone, from a prefix of the serial order that may lack acknowledged writes.

        The prefix is at most max_staleness seconds old and includes min_position. If the region cannot meet those bounds, the
        read is strictly serializable instead, or with local_only raises NotCommittedError with ErrorCode.TOO_STALE.
        """
        if max_staleness is not None and not max_staleness > 0:
            raise ValueError(f"max_staleness is {max_staleness!r}, expected a positive number of seconds or None")
        milliseconds = 0 if max_staleness is None else int(min(max(max_staleness * 1000, 1), 2**32 - 1))
        self.message.snapshot.CopyFrom(pb.SnapshotRead(max_staleness_ms=milliseconds, min_position=min_position, local_only=local_only))
        self.message.snapshot.SetInParent()
        return self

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

    def if_before(self, deadline: datetime) -> Txn:
        """Require that the commit time is before deadline, which must have a time zone."""
        return self._add_condition(pb.Condition(commit_before_us=_encode_time(deadline)))

    def if_not_before(self, start: datetime) -> Txn:
        """Require that the commit time is at least start, which must have a time zone."""
        return self._add_condition(pb.Condition(commit_not_before_us=_encode_time(start)))

    def if_before_value(self, key: str) -> Txn:
        """Require that the commit time is before the integer value of key, in Unix microseconds and 0 if absent."""
        return self._add_condition(pb.Condition(key=key, commit_before_value=True))

    def if_not_before_value(self, key: str) -> Txn:
        """Require that the commit time is at least the integer value of key, in Unix microseconds and 0 if absent."""
        return self._add_condition(pb.Condition(key=key, commit_before_value=False))

    def if_count_at_most(self, prefix: str, maximum: int) -> Txn:
        """Require that at most maximum keys have prefix, which must contain a {hash tag}."""
        return self._add_condition(pb.Condition(key=prefix, count_at_most=_encode_integer(maximum)))

    def get(self, key: str) -> Txn:
        """Read key, including the effects of earlier operations."""
        return self._add_operation(pb.Operation(get=pb.Operation.Get(key=key)))

    def scan(
        self, prefix: str, start_after: str = "", limit: int = 1000, *, end_before: str = "", reverse: bool = False, keys_only: bool = False
    ) -> Txn:
        """Read up to limit keys between start_after and end_before that have prefix, which must contain a {hash tag}.

        With reverse the rows descend from the end of that range. With keys_only they have an empty value and version 0.
        """
        scan = pb.Operation.Scan(prefix=prefix, start_after=start_after, limit=limit, end_before=end_before, reverse=reverse, keys_only=keys_only)
        return self._add_operation(pb.Operation(scan=scan))

    def append(self, prefix: str, value: str | bytes) -> Txn:
        """Set the key that consists of prefix, which must contain a {hash tag}, and the transaction's position."""
        return self._add_operation(pb.Operation(put=pb.Operation.Put(key=prefix, value_bytes=_encode_value(value), append_position=True)))

    def put(self, key: str, value: str | bytes) -> Txn:
        """Set key to value."""
        return self._add_operation(pb.Operation(put=pb.Operation.Put(key=key, value_bytes=_encode_value(value))))

    def delete(self, key: str) -> Txn:
        """Remove key if it exists."""
        return self._add_operation(pb.Operation(delete=pb.Operation.Delete(key=key)))

    def delete_prefix(self, prefix: str, limit: int | None = None) -> Txn:
        """Remove all keys that have prefix, which must contain a {hash tag}, or with limit at most that many of the first.

        The transaction fails with TOO_MANY_KEYS if it would remove over 10,000 keys that way or, without limit, over 1 MiB of key text.
        No earlier operation may write in that range, and of the later ones only a put or append may use it.
        """
        if limit is not None and _encode_integer(limit) < 1:
            raise ValueError(f"limit is {limit!r}, expected a positive number of keys or None")
        return self._add_operation(pb.Operation(delete_prefix=pb.Operation.DeletePrefix(prefix=prefix, limit=limit)))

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
