"""What every node's process does at its start and its end."""

import asyncio
import resource
import signal
import sys
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import TypeVar

import uvloop

from weightline.protocol import config, logs
from weightline.records.reasons import WeightlineError

Settings = TypeVar("Settings")


def run_from_command_line(kind: type[Settings], run: Callable[[Settings], None]) -> None:
    if len(sys.argv) != 2:
        sys.exit("give the path of one configuration file")
    try:
        run(config.load(sys.argv[1], kind))
    except WeightlineError as error:
        sys.exit(str(error))


def run_until_stopped(name: str, work: Callable[[], Coroutine[None, None, None]]) -> None:
    """SIGTERM and SIGINT cancel `work`. An expected failure in any of its tasks is raised alone."""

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
