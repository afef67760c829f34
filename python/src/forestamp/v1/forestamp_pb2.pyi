from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Acknowledgement(_message.Message):
    __slots__ = ["call_count", "first_tag", "result_copied", "result_due_in_us"]
    CALL_COUNT_FIELD_NUMBER: _ClassVar[int]
    FIRST_TAG_FIELD_NUMBER: _ClassVar[int]
    RESULT_COPIED_FIELD_NUMBER: _ClassVar[int]
    RESULT_DUE_IN_US_FIELD_NUMBER: _ClassVar[int]
    call_count: int
    first_tag: int
    result_copied: bool
    result_due_in_us: int
    def __init__(self, first_tag: _Optional[int] = ..., call_count: _Optional[int] = ..., result_due_in_us: _Optional[int] = ..., result_copied: bool = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ["accepts_copy", "hedge", "original_stamped", "reports_latency", "request", "tag"]
    ACCEPTS_COPY_FIELD_NUMBER: _ClassVar[int]
    HEDGE_FIELD_NUMBER: _ClassVar[int]
    ORIGINAL_STAMPED_FIELD_NUMBER: _ClassVar[int]
    REPORTS_LATENCY_FIELD_NUMBER: _ClassVar[int]
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    accepts_copy: bool
    hedge: bool
    original_stamped: bool
    reports_latency: bool
    request: CommitRequest
    tag: int
    def __init__(self, tag: _Optional[int] = ..., hedge: bool = ..., request: _Optional[_Union[CommitRequest, _Mapping]] = ..., original_stamped: bool = ..., accepts_copy: bool = ..., reports_latency: bool = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ["key", "value", "value_bytes", "version"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_BYTES_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    key: str
    value: str
    value_bytes: bytes
    version: int
    def __init__(self, key: _Optional[str] = ..., version: _Optional[int] = ..., value: _Optional[str] = ..., value_bytes: _Optional[bytes] = ...) -> None: ...

class CommitRequest(_message.Message):
    __slots__ = ["conditions", "operations", "request_id", "snapshot", "timeout_ms"]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[Condition]
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    request_id: str
    snapshot: SnapshotRead
    timeout_ms: int
    def __init__(self, request_id: _Optional[str] = ..., conditions: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., timeout_ms: _Optional[int] = ..., snapshot: _Optional[_Union[SnapshotRead, _Mapping]] = ...) -> None: ...

class CommitResponse(_message.Message):
    __slots__ = ["commit_time_us", "committed", "failure", "position", "request_id", "results", "staleness_us", "trace", "versions"]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIME_US_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    STALENESS_US_FIELD_NUMBER: _ClassVar[int]
    TRACE_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    commit_time_us: int
    committed: bool
    failure: Failure
    position: str
    request_id: str
    results: _containers.RepeatedCompositeFieldContainer[OperationResult]
    staleness_us: int
    trace: Trace
    versions: _containers.RepeatedCompositeFieldContainer[KeyVersion]
    def __init__(self, request_id: _Optional[str] = ..., committed: bool = ..., failure: _Optional[_Union[Failure, _Mapping]] = ..., versions: _Optional[_Iterable[_Union[KeyVersion, _Mapping]]] = ..., results: _Optional[_Iterable[_Union[OperationResult, _Mapping]]] = ..., trace: _Optional[_Union[Trace, _Mapping]] = ..., position: _Optional[str] = ..., commit_time_us: _Optional[int] = ..., staleness_us: _Optional[int] = ...) -> None: ...

class CommitStreamRequest(_message.Message):
    __slots__ = ["calls", "latencies_us", "ping", "read_latencies_us"]
    CALLS_FIELD_NUMBER: _ClassVar[int]
    LATENCIES_US_FIELD_NUMBER: _ClassVar[int]
    PING_FIELD_NUMBER: _ClassVar[int]
    READ_LATENCIES_US_FIELD_NUMBER: _ClassVar[int]
    calls: _containers.RepeatedCompositeFieldContainer[Call]
    latencies_us: _containers.RepeatedScalarFieldContainer[int]
    ping: bool
    read_latencies_us: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, calls: _Optional[_Iterable[_Union[Call, _Mapping]]] = ..., ping: bool = ..., latencies_us: _Optional[_Iterable[int]] = ..., read_latencies_us: _Optional[_Iterable[int]] = ...) -> None: ...

class CommitStreamResponse(_message.Message):
    __slots__ = ["acknowledgements", "cluster_time_us", "commit_latency_us", "lagging", "node", "pong", "replies", "unavailable"]
    ACKNOWLEDGEMENTS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_TIME_US_FIELD_NUMBER: _ClassVar[int]
    COMMIT_LATENCY_US_FIELD_NUMBER: _ClassVar[int]
    LAGGING_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    PONG_FIELD_NUMBER: _ClassVar[int]
    REPLIES_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE_FIELD_NUMBER: _ClassVar[int]
    acknowledgements: _containers.RepeatedCompositeFieldContainer[Acknowledgement]
    cluster_time_us: int
    commit_latency_us: int
    lagging: bool
    node: Node
    pong: bool
    replies: _containers.RepeatedCompositeFieldContainer[Reply]
    unavailable: bool
    def __init__(self, replies: _Optional[_Iterable[_Union[Reply, _Mapping]]] = ..., cluster_time_us: _Optional[int] = ..., pong: bool = ..., node: _Optional[_Union[Node, _Mapping]] = ..., acknowledgements: _Optional[_Iterable[_Union[Acknowledgement, _Mapping]]] = ..., lagging: bool = ..., unavailable: bool = ..., commit_latency_us: _Optional[int] = ...) -> None: ...

class Condition(_message.Message):
    __slots__ = ["at_least", "at_most", "commit_before_us", "commit_before_value", "commit_not_before_us", "count_at_most", "exists", "key", "value", "value_bytes", "version"]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    AT_MOST_FIELD_NUMBER: _ClassVar[int]
    COMMIT_BEFORE_US_FIELD_NUMBER: _ClassVar[int]
    COMMIT_BEFORE_VALUE_FIELD_NUMBER: _ClassVar[int]
    COMMIT_NOT_BEFORE_US_FIELD_NUMBER: _ClassVar[int]
    COUNT_AT_MOST_FIELD_NUMBER: _ClassVar[int]
    EXISTS_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_BYTES_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    at_least: int
    at_most: int
    commit_before_us: int
    commit_before_value: bool
    commit_not_before_us: int
    count_at_most: int
    exists: bool
    key: str
    value: str
    value_bytes: bytes
    version: int
    def __init__(self, key: _Optional[str] = ..., exists: bool = ..., value: _Optional[str] = ..., value_bytes: _Optional[bytes] = ..., version: _Optional[int] = ..., at_least: _Optional[int] = ..., at_most: _Optional[int] = ..., commit_before_us: _Optional[int] = ..., commit_not_before_us: _Optional[int] = ..., commit_before_value: bool = ..., count_at_most: _Optional[int] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ["code", "message", "not_attempted", "oldest_token", "outcome", "request_id", "retry_after_ms", "staleness_us"]
    class Code(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class Outcome(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    CODE_FIELD_NUMBER: _ClassVar[int]
    CODE_UNSPECIFIED: Error.Code
    EXPIRED: Error.Code
    FROZEN: Error.Code
    ID_REUSED: Error.Code
    INVALID: Error.Code
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NOT_ATTEMPTED_FIELD_NUMBER: _ClassVar[int]
    NOT_COMMITTED: Error.Outcome
    NO_RESULT: Error.Code
    OLDEST_TOKEN_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_UNSPECIFIED: Error.Outcome
    OVERLOADED: Error.Code
    PERMISSION_DENIED: Error.Code
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    STALENESS_US_FIELD_NUMBER: _ClassVar[int]
    TOKEN_EXPIRED: Error.Code
    TOO_STALE: Error.Code
    UNAVAILABLE: Error.Code
    UNKNOWN: Error.Outcome
    code: Error.Code
    message: str
    not_attempted: bool
    oldest_token: str
    outcome: Error.Outcome
    request_id: str
    retry_after_ms: int
    staleness_us: int
    def __init__(self, code: _Optional[_Union[Error.Code, str]] = ..., outcome: _Optional[_Union[Error.Outcome, str]] = ..., message: _Optional[str] = ..., retry_after_ms: _Optional[int] = ..., request_id: _Optional[str] = ..., not_attempted: bool = ..., staleness_us: _Optional[int] = ..., oldest_token: _Optional[str] = ...) -> None: ...

class Failure(_message.Message):
    __slots__ = ["index", "reason", "value", "value_bytes"]
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    CONDITION_FALSE: Failure.Reason
    INDEX_FIELD_NUMBER: _ClassVar[int]
    NOT_INTEGER: Failure.Reason
    OVERFLOW: Failure.Reason
    READ_TOO_LARGE: Failure.Reason
    REASON_FIELD_NUMBER: _ClassVar[int]
    REASON_UNSPECIFIED: Failure.Reason
    SOURCE_ABSENT: Failure.Reason
    TARGET_EXISTS: Failure.Reason
    TOO_MANY_KEYS: Failure.Reason
    VALUE_BYTES_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    index: int
    reason: Failure.Reason
    value: str
    value_bytes: bytes
    def __init__(self, reason: _Optional[_Union[Failure.Reason, str]] = ..., index: _Optional[int] = ..., value: _Optional[str] = ..., value_bytes: _Optional[bytes] = ...) -> None: ...

class GetNodeRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class GetNodeResponse(_message.Message):
    __slots__ = ["cluster_time_us", "commit_latency_us", "lagging", "node", "request_id", "unavailable"]
    CLUSTER_TIME_US_FIELD_NUMBER: _ClassVar[int]
    COMMIT_LATENCY_US_FIELD_NUMBER: _ClassVar[int]
    LAGGING_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE_FIELD_NUMBER: _ClassVar[int]
    cluster_time_us: int
    commit_latency_us: int
    lagging: bool
    node: Node
    request_id: str
    unavailable: bool
    def __init__(self, node: _Optional[_Union[Node, _Mapping]] = ..., cluster_time_us: _Optional[int] = ..., request_id: _Optional[str] = ..., lagging: bool = ..., unavailable: bool = ..., commit_latency_us: _Optional[int] = ...) -> None: ...

class KeyVersion(_message.Message):
    __slots__ = ["after", "before", "key"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    after: int
    before: int
    key: str
    def __init__(self, key: _Optional[str] = ..., before: _Optional[int] = ..., after: _Optional[int] = ...) -> None: ...

class Node(_message.Message):
    __slots__ = ["added_addresses", "cluster_id", "frozen", "group", "name", "region", "removed_addresses", "replica_addresses", "source_cluster_id", "standby_address", "standby_name"]
    ADDED_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    FROZEN_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    REMOVED_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    REPLICA_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    SOURCE_CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    STANDBY_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    STANDBY_NAME_FIELD_NUMBER: _ClassVar[int]
    added_addresses: _containers.RepeatedScalarFieldContainer[str]
    cluster_id: str
    frozen: bool
    group: int
    name: str
    region: str
    removed_addresses: _containers.RepeatedScalarFieldContainer[str]
    replica_addresses: _containers.RepeatedScalarFieldContainer[str]
    source_cluster_id: str
    standby_address: str
    standby_name: str
    def __init__(self, name: _Optional[str] = ..., standby_name: _Optional[str] = ..., standby_address: _Optional[str] = ..., region: _Optional[str] = ..., cluster_id: _Optional[str] = ..., group: _Optional[int] = ..., replica_addresses: _Optional[_Iterable[str]] = ..., added_addresses: _Optional[_Iterable[str]] = ..., removed_addresses: _Optional[_Iterable[str]] = ..., frozen: bool = ..., source_cluster_id: _Optional[str] = ...) -> None: ...

class Operation(_message.Message):
    __slots__ = ["add", "delete", "delete_prefix", "get", "move", "put", "scan"]
    class Add(_message.Message):
        __slots__ = ["delta", "key"]
        DELTA_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        delta: int
        key: str
        def __init__(self, key: _Optional[str] = ..., delta: _Optional[int] = ...) -> None: ...
    class Delete(_message.Message):
        __slots__ = ["key"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        key: str
        def __init__(self, key: _Optional[str] = ...) -> None: ...
    class DeletePrefix(_message.Message):
        __slots__ = ["limit", "prefix"]
        LIMIT_FIELD_NUMBER: _ClassVar[int]
        PREFIX_FIELD_NUMBER: _ClassVar[int]
        limit: int
        prefix: str
        def __init__(self, prefix: _Optional[str] = ..., limit: _Optional[int] = ...) -> None: ...
    class Get(_message.Message):
        __slots__ = ["key"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        key: str
        def __init__(self, key: _Optional[str] = ...) -> None: ...
    class Move(_message.Message):
        __slots__ = ["key", "target"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        TARGET_FIELD_NUMBER: _ClassVar[int]
        key: str
        target: str
        def __init__(self, key: _Optional[str] = ..., target: _Optional[str] = ...) -> None: ...
    class Put(_message.Message):
        __slots__ = ["append_position", "key", "value", "value_bytes"]
        APPEND_POSITION_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_BYTES_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        append_position: bool
        key: str
        value: str
        value_bytes: bytes
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ..., value_bytes: _Optional[bytes] = ..., append_position: bool = ...) -> None: ...
    class Scan(_message.Message):
        __slots__ = ["end_before", "keys_only", "limit", "prefix", "reverse", "start_after"]
        END_BEFORE_FIELD_NUMBER: _ClassVar[int]
        KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
        LIMIT_FIELD_NUMBER: _ClassVar[int]
        PREFIX_FIELD_NUMBER: _ClassVar[int]
        REVERSE_FIELD_NUMBER: _ClassVar[int]
        START_AFTER_FIELD_NUMBER: _ClassVar[int]
        end_before: str
        keys_only: bool
        limit: int
        prefix: str
        reverse: bool
        start_after: str
        def __init__(self, prefix: _Optional[str] = ..., start_after: _Optional[str] = ..., limit: _Optional[int] = ..., reverse: bool = ..., end_before: _Optional[str] = ..., keys_only: bool = ...) -> None: ...
    ADD_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    DELETE_PREFIX_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    MOVE_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    add: Operation.Add
    delete: Operation.Delete
    delete_prefix: Operation.DeletePrefix
    get: Operation.Get
    move: Operation.Move
    put: Operation.Put
    scan: Operation.Scan
    def __init__(self, get: _Optional[_Union[Operation.Get, _Mapping]] = ..., scan: _Optional[_Union[Operation.Scan, _Mapping]] = ..., put: _Optional[_Union[Operation.Put, _Mapping]] = ..., delete: _Optional[_Union[Operation.Delete, _Mapping]] = ..., add: _Optional[_Union[Operation.Add, _Mapping]] = ..., move: _Optional[_Union[Operation.Move, _Mapping]] = ..., delete_prefix: _Optional[_Union[Operation.DeletePrefix, _Mapping]] = ...) -> None: ...

class OperationResult(_message.Message):
    __slots__ = ["deleted_count", "found", "integer", "key", "more", "rows", "value", "value_bytes"]
    DELETED_COUNT_FIELD_NUMBER: _ClassVar[int]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    INTEGER_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    VALUE_BYTES_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    deleted_count: int
    found: bool
    integer: int
    key: str
    more: bool
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    value: str
    value_bytes: bytes
    def __init__(self, found: bool = ..., value: _Optional[str] = ..., value_bytes: _Optional[bytes] = ..., integer: _Optional[int] = ..., rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., more: bool = ..., deleted_count: _Optional[int] = ..., key: _Optional[str] = ...) -> None: ...

class Reply(_message.Message):
    __slots__ = ["error", "response", "tag"]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    RESPONSE_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    error: Error
    response: CommitResponse
    tag: int
    def __init__(self, tag: _Optional[int] = ..., response: _Optional[_Union[CommitResponse, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ["key", "value", "value_bytes", "version"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_BYTES_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    key: str
    value: str
    value_bytes: bytes
    version: int
    def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ..., value_bytes: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class SnapshotRead(_message.Message):
    __slots__ = ["local_only", "max_staleness_ms", "min_position"]
    LOCAL_ONLY_FIELD_NUMBER: _ClassVar[int]
    MAX_STALENESS_MS_FIELD_NUMBER: _ClassVar[int]
    MIN_POSITION_FIELD_NUMBER: _ClassVar[int]
    local_only: bool
    max_staleness_ms: int
    min_position: str
    def __init__(self, max_staleness_ms: _Optional[int] = ..., min_position: _Optional[str] = ..., local_only: bool = ...) -> None: ...

class Trace(_message.Message):
    __slots__ = ["attempt_count", "execution_queue_us", "fast_path", "fsync_us", "headroom_us", "remote", "report_wait_us", "vote_wait_us"]
    ATTEMPT_COUNT_FIELD_NUMBER: _ClassVar[int]
    EXECUTION_QUEUE_US_FIELD_NUMBER: _ClassVar[int]
    FAST_PATH_FIELD_NUMBER: _ClassVar[int]
    FSYNC_US_FIELD_NUMBER: _ClassVar[int]
    HEADROOM_US_FIELD_NUMBER: _ClassVar[int]
    REMOTE_FIELD_NUMBER: _ClassVar[int]
    REPORT_WAIT_US_FIELD_NUMBER: _ClassVar[int]
    VOTE_WAIT_US_FIELD_NUMBER: _ClassVar[int]
    attempt_count: int
    execution_queue_us: int
    fast_path: bool
    fsync_us: int
    headroom_us: int
    remote: bool
    report_wait_us: int
    vote_wait_us: int
    def __init__(self, headroom_us: _Optional[int] = ..., fsync_us: _Optional[int] = ..., vote_wait_us: _Optional[int] = ..., execution_queue_us: _Optional[int] = ..., report_wait_us: _Optional[int] = ..., fast_path: bool = ..., remote: bool = ..., attempt_count: _Optional[int] = ...) -> None: ...

class Transaction(_message.Message):
    __slots__ = ["changes", "commit_time_us", "position", "request_id", "token"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIME_US_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    commit_time_us: int
    position: str
    request_id: str
    token: str
    def __init__(self, position: _Optional[str] = ..., commit_time_us: _Optional[int] = ..., request_id: _Optional[str] = ..., changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., token: _Optional[str] = ...) -> None: ...

class WatchRequest(_message.Message):
    __slots__ = ["after_time_us", "after_token", "key_patterns", "split_count", "split_index"]
    AFTER_TIME_US_FIELD_NUMBER: _ClassVar[int]
    AFTER_TOKEN_FIELD_NUMBER: _ClassVar[int]
    KEY_PATTERNS_FIELD_NUMBER: _ClassVar[int]
    SPLIT_COUNT_FIELD_NUMBER: _ClassVar[int]
    SPLIT_INDEX_FIELD_NUMBER: _ClassVar[int]
    after_time_us: int
    after_token: str
    key_patterns: _containers.RepeatedScalarFieldContainer[str]
    split_count: int
    split_index: int
    def __init__(self, after_token: _Optional[str] = ..., after_time_us: _Optional[int] = ..., key_patterns: _Optional[_Iterable[str]] = ..., split_index: _Optional[int] = ..., split_count: _Optional[int] = ...) -> None: ...

class WatchResponse(_message.Message):
    __slots__ = ["resolved_time_us", "token", "transactions"]
    RESOLVED_TIME_US_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    resolved_time_us: int
    token: str
    transactions: _containers.RepeatedCompositeFieldContainer[Transaction]
    def __init__(self, transactions: _Optional[_Iterable[_Union[Transaction, _Mapping]]] = ..., token: _Optional[str] = ..., resolved_time_us: _Optional[int] = ...) -> None: ...
