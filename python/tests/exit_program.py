"""Exits with an open client that a finalizer uses. The arguments are an endpoint and the files of grpc.ssl_channel_credentials."""

import atexit
import sys
from pathlib import Path

import grpc
from forestamp import Client, Options


class ClientOwner:
    def __init__(self) -> None:
        credentials = grpc.ssl_channel_credentials(*(Path(path).read_bytes() for path in sys.argv[2:]))
        self.client = Client(sys.argv[1:2], Options(credentials=credentials, attempt_timeout=60, max_attempts=100))

    def __del__(self) -> None:
        try:
            self.client.get("exit")
        except RuntimeError as error:
            print(error)
        self.client.close()
        print("closed")


def store_value() -> None:
    owner.client.put("exit", "value")
    print("atexit: stored")


if __name__ == "__main__":
    atexit.register(store_value)
    owner = ClientOwner()
