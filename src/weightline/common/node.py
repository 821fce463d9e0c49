"""What every node's process does at its start and its end."""

import asyncio
import os
import resource
import signal
import socket
import sys
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import TypeVar

import uvloop

from weightline.common import config, logs
from weightline.records.reasons import WeightlineError

Settings = TypeVar("Settings")

# Taken out of the environment, so that neither servers nor etcd can speak for the unit.
_SYSTEMD_SOCKET = os.environ.pop("NOTIFY_SOCKET", None)


def announce_ready() -> None:
    """Tells systemd, if it runs this node, that the configuration is accepted and the node listens."""
    if _SYSTEMD_SOCKET:
        address = "\0" + _SYSTEMD_SOCKET[1:] if _SYSTEMD_SOCKET.startswith("@") else _SYSTEMD_SOCKET
        with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
            systemd.sendto(b"READY=1", address)


def run_from_command_line(kind: type[Settings], run: Callable[[Settings], None]) -> None:
    if len(sys.argv) != 2:
        sys.exit("give the path of one configuration file")
    try:
        run(config.load(sys.argv[1], kind))
    except WeightlineError as error:
        sys.exit(str(error))


def run_until_stopped(name: str, work: Callable[[], Coroutine[None, None, None]]) -> None:
    """Runs a node until SIGTERM or SIGINT cancels `work`.

    If one of its tasks raises a WeightlineError, that is raised without the exception group around it.
    """

    async def cancellable() -> None:
        task = asyncio.create_task(work())
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, task.cancel)
        with suppress(asyncio.CancelledError):
            await task

    logs.configure(name)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        uvloop.run(cancellable())
    except ExceptionGroup as group:
        first: BaseException = group
        while isinstance(first, ExceptionGroup):
            first = first.exceptions[0]
        raise first if isinstance(first, WeightlineError) else group from None
    finally:
        logs.flush()
