import enum
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from uuid import UUID

from .v1 import forestamp_pb2 as pb

UNIX_EPOCH = datetime.fromtimestamp(0, timezone.utc)


class FailureReason(enum.Enum):
    """Why a transaction did not apply."""

    CONDITION_FALSE = 1
    NOT_INTEGER = 2
    OVERFLOW = 3
    SOURCE_ABSENT = 4
    TARGET_EXISTS = 5
    READ_TOO_LARGE = 6
    TOO_MANY_KEYS = 7


@dataclass(frozen=True)
class Failure:
    """The first condition or operation that prevented a commit."""

    reason: FailureReason
    index: int
    """Among the conditions for CONDITION_FALSE, and otherwise among the operations."""
    value: bytes | None
    """The first 64 bytes of the value that made a condition on it false."""


@dataclass(frozen=True)
class Row:
    """A key with its value and version."""

    key: str
    value: bytes
    version: int


@dataclass(frozen=True)
class KeyVersion:
    """The version of a key before and after a transaction; 0 means absent."""

    before: int
    after: int


@dataclass(frozen=True)
class OperationResult:
    """The output of one operation."""

    value: bytes | None
    """Of a get; None if the key is absent."""
    integer: int
    """The sum of an add."""
    rows: list[Row]
    more: bool
    """Whether the range of a scan or a delete_prefix has further keys."""
    key: str | None = None
    """The key that an append has set, or the last that a delete_prefix with more has removed."""
    deleted_count: int = 0
    """Of a delete_prefix."""


@dataclass(frozen=True)
class Result:
    """The final outcome of a transaction. A false condition is a Result, not an error."""

    request_id: UUID
    committed: bool
    failure: Failure | None
    versions: dict[str, KeyVersion]
    operations: list[OperationResult]
    """One per operation, or none after a failure."""
    position: str | None = None
    """The index in the cluster's serial order, as text that sorts. Every retry of a write returns the same.

    None only for the retry of a write that a release without positions has stored."""
    commit_time: datetime | None = None
    """The cluster time of position, in UTC."""
    staleness: float = 0.0
    """Of a snapshot read: the age of its state in seconds, when the node received it."""


class ErrorCode(enum.Enum):
    """The cause of a CommitError. It does not tell the outcome."""

    INVALID = 1
    OVERLOADED = 2
    UNAVAILABLE = 3
    ID_REUSED = 4
    NO_RESULT = 5
    EXPIRED = 6
    PERMISSION_DENIED = 7
    FROZEN = 8
    TOO_STALE = 9


class CommitError(Exception):
    """A transaction has no Result. code and message describe its last attempt."""

    def __init__(self, code: ErrorCode, message: str, request_id: UUID | None) -> None:
        super().__init__(code, message, request_id)
        self.code, self.message, self.request_id = code, message, request_id


class NotCommittedError(CommitError):
    """The transaction has no effect and never will."""

    def __str__(self) -> str:
        return f"not committed: {self.message}"


class OutcomeUnknownError(CommitError):
    """The transaction may have committed or may yet commit. Commit it again with request_id to find out."""

    def __str__(self) -> str:
        return f"outcome unknown for request ID {self.request_id}: {self.message}"


def _get_value(message: pb.Row | pb.OperationResult | pb.Failure) -> bytes | None:
    return message.value_bytes or message.value.encode() if message.HasField("data") else None


def convert_response(response: pb.CommitResponse) -> Result:
    failure = response.failure
    return Result(
        UUID(response.request_id),
        response.committed,
        None if response.committed else Failure(FailureReason(failure.reason), failure.index, _get_value(failure)),
        {version.key: KeyVersion(version.before, version.after) for version in response.versions},
        [
            OperationResult(
                _get_value(output),
                output.integer,
                [Row(row.key, _get_value(row) or b"", row.version) for row in output.rows],
                output.more,
                output.key or None,
                output.deleted_count,
            )
            for output in response.results
        ],
        response.position or None,
        UNIX_EPOCH + timedelta(microseconds=response.commit_time_us) if response.position else None,
        response.staleness_us / 1e6,
    )
