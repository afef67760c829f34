"""Forks after a closed client and a native thread such as numpy's. The argument is an endpoint."""

import contextlib
import ctypes
import os
import sys
from unittest import mock

from forestamp import Client, CommitError, Options

with Client(sys.argv[1:2], Options(max_attempts=1, attempt_timeout=0.1)) as client, contextlib.suppress(CommitError):
    client.get("key")
del client
library = ctypes.CDLL(None)
assert library.pthread_create(ctypes.byref(ctypes.c_void_p()), None, library.pause, None) == 0
with mock.patch("forestamp._fork._SHUTDOWN_TIMEOUT", 3600):
    if os.fork() == 0:
        os._exit(0)
os.wait()
