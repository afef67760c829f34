from collections.abc import Sequence
from dataclasses import dataclass

import grpc


@dataclass(frozen=True, kw_only=True)
class Options:
    """Settings of a client. Durations are in seconds."""

    fallback_endpoints: Sequence[str] = ()
    """Nodes of other regions, used only while none of the endpoints is usable."""
    credentials: grpc.ChannelCredentials | None = None
    """The result of grpc.ssl_channel_credentials, or None for plaintext."""
    attempt_timeout: float = 2.0
    """The wait for one reply, or for a connection."""
    max_attempts: int = 5
    """Hedges and redirections from an unavailable node do not count."""
    min_backoff: float = 0.01
    max_backoff: float = 0.2
    """The delay before a retry is random within these bounds, plus any that the node asked for."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "fallback_endpoints", tuple(self.fallback_endpoints))  # An iterator would serve only one client.
        if not 0.001 <= self.attempt_timeout <= 60:
            raise ValueError(f"attempt_timeout is {self.attempt_timeout}, expected 0.001 to 60")
        if self.max_attempts < 1:
            raise ValueError(f"max_attempts is {self.max_attempts}, expected at least 1")
        if not 0 <= self.min_backoff <= self.max_backoff:
            raise ValueError(f"min_backoff is {self.min_backoff}, expected 0 to max_backoff ({self.max_backoff})")
