"""What is asked of a carrier: one line of JSON, which gets one in reply."""

import socket
from typing import TypeVar

import msgspec

from weightline.net.channel import split_address
from weightline.records.base import Data

T = TypeVar("T")

_TIMEOUT_S = 10.0


class Via(Data, tag=True):
    """Asks which address a node of `site` should dial to reach `address`."""

    site: str
    address: str
    version: str | None = None
    sends: bool = False


class Counts(Data, tag=True):
    """Asks for every `Crossed` since the carrier began."""


class Crossed(Data, array_like=True):
    sender: str
    receiver: str
    subject: str | None
    """The version that a connection was for, or the key of the origin's object."""
    bytes: int


def ask(carrier: str, question: Via | Counts, kind: type[T]) -> T:
    """Raises OSError."""
    with socket.create_connection(split_address(carrier), _TIMEOUT_S) as connection:
        connection.sendall(msgspec.json.encode(question) + b"\n")
        with connection.makefile("rb") as reply:
            if not (line := reply.readline()).endswith(b"\n"):
                raise ConnectionResetError(f"the lab's carrier at {carrier} did not answer")
    return msgspec.json.decode(line, type=kind)
