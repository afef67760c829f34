"""One CommitStream on its own channel, for asyncio.

It uses gRPC's blocking API on threads. The asyncio API drains one completion notice per iteration of the event
loop, and stops for about 200 iterations whenever a busy loop has let those fill their socket.
"""

import asyncio
import contextlib
import queue
import re
import threading
from collections.abc import AsyncIterator, Callable, Iterator

import grpc

from ._fork import grpc_objects
from ._gevent import adapt_grpc_to_gevent
from .v1 import forestamp_pb2 as pb

_CHANNEL_OPTIONS: list[tuple[str, int | str]] = [
    ("grpc.max_receive_message_length", 16 << 20),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    # Otherwise a new channel inherits the connection, or the backoff, of the one that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
]
# gRPC passes on only the text of OpenSSL, of BoringSSL or of its own check of the host name.
_UNTRUSTED_PATTERN = re.compile("certificate.verify.failed|is not in peer certificate|hostname verification", re.IGNORECASE)


def open_channel(address: str, target: str, credentials: grpc.ChannelCredentials | None, overrides: dict[str, int | str]) -> grpc.Channel:
    """Return a channel with a connection of its own to target, and with the options in overrides. The node's certificate must name address."""
    adapt_grpc_to_gevent()
    options = list((dict(_CHANNEL_OPTIONS) | overrides).items())
    if target != address:
        options.append(("grpc.default_authority", address))
    return grpc.secure_channel(target, credentials, options) if credentials else grpc.insecure_channel(target, options)


class Stream:
    def __init__(self, address: str, target: str, credentials: grpc.ChannelCredentials | None) -> None:
        """Connect to target, which is address or one of its IP addresses. The node's certificate must name address."""
        self._loop = asyncio.get_running_loop()
        self._requests: queue.SimpleQueue[pb.CommitStreamRequest | None] = queue.SimpleQueue()
        # The last element is the cause of the stream's end.
        self._responses: asyncio.Queue[pb.CommitStreamResponse | str] = asyncio.Queue()
        self._is_written = asyncio.Event()
        self.is_refused = False
        """Set if the node has ended the stream because of the certificate."""
        self.is_untrusted = False
        """Set if the node's certificate has failed verification."""
        channel = open_channel(address, target, credentials, {})
        self._call = channel.stream_stream(
            "/forestamp.v1.Forestamp/CommitStream", pb.CommitStreamRequest.SerializeToString, pb.CommitStreamResponse.FromString
        )(self._iterate_requests())
        grpc_objects.update((channel, self._call))
        try:
            threading.Thread(target=self._read_responses, args=(channel,), name="forestamp-stream", daemon=True).start()
        except Exception:
            self.close()
            raise

    async def write_request(self, request: pb.CommitStreamRequest) -> None:
        """Return once flow control has accepted request; never, if the stream fails first."""
        self._is_written.clear()
        self._requests.put(request)
        await self._is_written.wait()

    async def __aiter__(self) -> AsyncIterator[pb.CommitStreamResponse]:
        """Yield the responses, and then raise ConnectionError."""
        while not isinstance(response := await self._responses.get(), str):
            yield response
        raise ConnectionError(response)

    def close(self) -> None:
        """Cancel the stream. Its threads then close the channel and end."""
        self._call.cancel()
        self._requests.put(None)

    def _iterate_requests(self) -> Iterator[pb.CommitStreamRequest]:
        """Run on a thread of gRPC, which asks for a request when it has written the previous one."""
        while (request := self._requests.get()) is not None:
            yield request
            self._call_on_loop(self._is_written.set)

    def _read_responses(self, channel: grpc.Channel) -> None:
        cause = "the node ended the stream"
        try:
            for response in self._call:
                self._call_on_loop(self._responses.put_nowait, response)
        except grpc.RpcError as error:
            cause, self.is_refused = str(error.details()), error.code() == grpc.StatusCode.UNAUTHENTICATED
            self.is_untrusted = _UNTRUSTED_PATTERN.search(cause) is not None
        finally:
            self._call_on_loop(self._responses.put_nowait, cause)
            channel.close()

    def _call_on_loop(self, callback: Callable[..., None], *arguments: object) -> None:
        with contextlib.suppress(RuntimeError):  # The event loop was closed before the client.
            self._loop.call_soon_threadsafe(callback, *arguments)
