"""The own origin's one or two folders. A disk that is late, lost or hung costs only its own folder."""

import logging
import threading
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from html import escape
from http import HTTPStatus
from pathlib import Path

from msgspec.structs import replace

from weightline.common.config import OriginConfig
from weightline.common.threads import try_to_start
from weightline.origin.http_server import MOST_CONNECTIONS, Reply, Request
from weightline.origin.known_stores import FOLDER_NOTE
from weightline.origin.server import StandIn, error_reply
from weightline.records.mirrors import SECOND_FOLDER
from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)

MOST_WRITES = MOST_CONNECTIONS // 4
MOST_OF_ONE_FOLDER = MOST_CONNECTIONS * 3 // 4
"""A request that waits for a hung disk keeps its thread and its connection, even once its caller has gone.

So a folder's writes leave room for its reads, and of two folders each leaves room for the other.
"""
REOPEN_AFTER_S = 1.0
OTHER_FOLDER_WAIT_S = 5.0
"""Once one folder is open, the origin waits this long for the other before it begins to serve."""


class Folder:
    """A request for a folder that could not be opened has it tried again. Safe across threads."""

    def __init__(self, open_it: Callable[[], StandIn], path: str, most_requests: int) -> None:
        self._open, self._path, self._most_requests = open_it, path, most_requests
        self._reads: set[Request] = set()
        self._writes: set[Request] = set()
        self._stand_in: StandIn | None = None
        self._problem = ""
        self._trying = threading.Lock()
        self._tried_at = time.monotonic()
        self.opening = self._begin_opening()

    def answer(self, request: Request) -> Reply | None:
        if self._stand_in is None:
            self._try_again()
        if self._stand_in is None:
            return _unavailable(self._problem or f"{self._path} is still being opened")
        under_way = self._reads if request.command in ("GET", "HEAD") else self._writes
        is_full = len(self._reads) + len(self._writes) >= self._most_requests
        if is_full or (under_way is self._writes and len(under_way) >= MOST_WRITES):
            return _unavailable("too many requests are waiting for this folder; its disk may have hung")
        under_way.add(request)
        try:
            return self._stand_in.answer(request)
        finally:
            under_way.discard(request)

    def _try_again(self) -> None:
        with self._trying:
            if not self.opening.done() or time.monotonic() < self._tried_at + REOPEN_AFTER_S:
                return
            self._tried_at = time.monotonic()
            if self._stand_in is None:
                self.opening = self._begin_opening()
        wait([self.opening], REOPEN_AFTER_S)

    def _begin_opening(self) -> Future[None]:
        opening = Future[None]()

        def open_it() -> None:
            try:
                self._stand_in = self._open()
            except Exception as error:
                if self._problem != str(error):
                    log.error("cannot serve %s: %s", self._path, error)
                self._problem = str(error)
                opening.set_exception(error)
            else:
                if self._problem:
                    log.info("serving %s", self._path)
                opening.set_result(None)

        if not try_to_start("folder", open_it):
            open_it()
        return opening


def answering(config: OriginConfig, kind: type[StandIn]) -> Callable[[Request], Reply | None]:
    """Blocks until a folder is open. Raises OSError or WeightlineError if none can be."""

    def folder(path: str, note: str, most_requests: int) -> Folder:
        return Folder(partial(kind, replace(config, dir=path), note), path, most_requests)

    if config.mirror_dir is None:
        only = folder(config.dir, FOLDER_NOTE, MOST_CONNECTIONS)
        only.opening.result()
        return only.answer
    if Path(config.mirror_dir).resolve() == Path(config.dir).resolve():
        raise WeightlineError(Code.BAD_CONFIG, "`mirror_dir` is the same folder as `dir`; name another")
    first = folder(config.dir, FOLDER_NOTE, MOST_OF_ONE_FOLDER)
    second = folder(config.mirror_dir, "mirror-folder", MOST_OF_ONE_FOLDER)
    openings = first.opening, second.opening
    done = wait(openings, return_when=FIRST_COMPLETED).done
    if any(each.exception() is None for each in done):
        wait(openings, OTHER_FOLDER_WAIT_S)
    elif second.opening.exception():
        first.opening.result()

    def answer(request: Request) -> Reply | None:
        if not request.path.startswith(f"{SECOND_FOLDER}/"):
            return first.answer(request)
        request.path = request.path.removeprefix(SECOND_FOLDER)
        return second.answer(request)

    return answer


def _unavailable(problem: str) -> Reply:
    return error_reply(HTTPStatus.SERVICE_UNAVAILABLE, escape(problem))
