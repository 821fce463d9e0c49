"""What the CSI driver and the agent of one node say to each other, as lines of JSON on a Unix socket.

Each connection carries one call. The agent remembers every target, so the driver may restart at any time.
"""

import asyncio
from typing import Any

from msgspec import json

from weightline.records.base import Data
from weightline.records.reasons import Reason
from weightline.records.reports import CopyWork
from weightline.records.starts import Owner, StartSpec

MAX_LINE_BYTES = 4 * 1024 * 1024

Shown = dict[str, tuple[int, int]]
"""For each mounted target, the device and inode of its folder, which may be on a disk that was replaced."""


class Acquire(Data, tag="acquire"):
    """Answered by any number of Waiting, and then by Refused or Granted. After Granted comes Mounted."""

    target: str
    version: str
    owner: Owner
    spec: StartSpec
    """The versions of all the Pod's volumes, which are pinned together."""
    direct_io: bool = False
    is_hub_cache: bool = False
    """The volume shows all those versions, as a Hugging Face cache."""
    unguarded: tuple[str, ...] = ()
    """The Pod's `unguarded_claims`."""


class Mounted(Data, tag="mounted"):
    """After Granted, Done shows that the pin has lasted until now. Without it, the mount must be undone."""

    target: str


class Check(Data, tag="check"):
    """Before a container starts on this mounted target, and on its Pod's others.

    Answered by any number of Waiting, and then by Refused or Verified. The pin stays either way.
    """

    target: str
    spec: StartSpec
    shown: Shown
    direct_io: bool = False
    request: str = ""
    """The same in all calls for one container. The disk is read after the first of them."""


class Release(Data, tag="release"):
    """Answered by Done, also for an unknown target."""

    target: str


class Adopt(Data, tag="adopt"):
    """A Pod whose volumes are all mounted, but whose pin file the agent has lost. Answered by Done."""

    owner: Owner
    spec: StartSpec
    targets: tuple[str, ...]


class ListTargets(Data, tag="list"):
    """Answered by Done."""

    shown: Shown = {}


class Waiting(Data, tag="waiting"):
    work: tuple[CopyWork, ...] = ()
    reason: Reason | None = None


class Refused(Data, tag="refused"):
    """After Acquire, the agent has forgotten the target."""

    reason: Reason


class Granted(Data, tag="granted"):
    folder: str
    hub: dict[str, dict[str, str]] = {}
    """For a Hugging Face cache: the entries of each copy, by its folder. The volume's own comes first."""


class Verified(Data, tag="verified"):
    at: float
    """On the node's monotonic clock, since a driver that was paused reads this late."""


class Done(Data, tag="done"):
    targets: tuple[str, ...] = ()


Call = Acquire | Mounted | Check | Release | Adopt | ListTargets
Reply = Waiting | Refused | Granted | Verified | Done


def send(writer: asyncio.StreamWriter, message: Call | Reply) -> None:
    if writer.is_closing():
        raise ConnectionResetError("the connection was closed")
    writer.write(json.encode(message) + b"\n")


async def receive(reader: asyncio.StreamReader, kind: Any) -> Any:
    """Raises OSError if the other side has gone."""
    line = await reader.readline()
    if not line.endswith(b"\n"):
        raise ConnectionResetError("the connection was closed")
    return json.decode(line, type=kind)
