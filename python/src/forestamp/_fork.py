"""gRPC's threads do not survive a fork, and they stop only when its last channel has been freed."""

import contextlib
import gc
import os
import sys
import threading
import time
from pathlib import Path
from weakref import WeakSet

import grpc

_SHUTDOWN_TIMEOUT = 3.0
# An older grpcio may keep its epoll set after its shutdown. A parent and its children would then receive each other's
# events, which hold pointers. The "poll" engine keeps no descriptor. gRPC selects its engine at its first use.
_MIN_EPOLL_GRPC_VERSION = (1, 62)

grpc_users: WeakSet[object] = WeakSet()
"""The open clients."""
grpc_objects: WeakSet[object] = WeakSet()
"""The channels and streams that have not been freed."""
_has_inherited_grpc = False
_initial_thread_ids: set[int] | None = None
"""The native threads from before the first client since the last fork, if there was one."""


def check_process() -> None:
    """Raise RuntimeError if this process shares gRPC's state with its parent. Using that could crash both."""
    if _has_inherited_grpc:
        raise RuntimeError('this process was forked while a client was open; close every client before a fork, or use the "spawn" start method')


def register_client(client: object) -> None:
    """Add client to grpc_users, before it opens a channel."""
    global _initial_thread_ids
    if _initial_thread_ids is None:
        _initial_thread_ids = _list_native_threads()
    grpc_users.add(client)


def _list_native_threads() -> set[int]:
    """Return the threads that may be gRPC's. It names each of its own, while those of numpy, for one, inherit the name of a Python thread."""
    names = {}
    for path in Path("/proc/self/task").glob("*"):
        with contextlib.suppress(OSError):  # The thread has ended.
            names[int(path.name)] = (path / "comm").read_bytes()
    python_names = {names.get(thread_id) for thread_id in (os.getpid(), *(thread.native_id or 0 for thread in threading.enumerate()))}
    return {thread_id for thread_id, name in names.items() if name not in python_names}


def _wait_for_grpc_shutdown() -> None:
    global _initial_thread_ids
    if (initial_thread_ids := _initial_thread_ids) is None:
        return
    gc.collect()
    if grpc_users:
        return
    deadline, _initial_thread_ids = time.monotonic() + _SHUTDOWN_TIMEOUT, None
    while grpc_objects and time.monotonic() < deadline:  # The threads of a closed stream refer to it until they end.
        time.sleep(0.001)
        gc.collect()
    # gRPC shuts down in the background, and has no call that waits for that.
    while _list_native_threads() - initial_thread_ids and time.monotonic() < deadline:
        time.sleep(0.001)


def _record_inherited_state() -> None:
    global _has_inherited_grpc
    _has_inherited_grpc = _has_inherited_grpc or bool(grpc_users) or bool(grpc_objects)


if sys.platform != "win32":
    if tuple(map(int, grpc.__version__.split(".")[:2])) < _MIN_EPOLL_GRPC_VERSION:
        os.environ.setdefault("GRPC_POLL_STRATEGY", "poll")
    os.register_at_fork(before=_wait_for_grpc_shutdown, after_in_child=_record_inherited_state)
