"""Publishing for callers that are not async."""

import asyncio
import os
from collections.abc import Callable, Coroutine, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any, TypeVar

import uvloop

from weightline.origin.store import Origin
from weightline.protocol.config import OriginAccess
from weightline.publish.upload import Progress, upload
from weightline.records.names import check_version
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import VersionView

T = TypeVar("T")

_ATTEMPTS = 3


class Publisher:
    """Keeps its connections to the origin between calls. Several threads may use one."""

    def __init__(
        self,
        origin_url: str,
        token: str,
        ca_file: str | None = None,
        options: Mapping[str, str] | None = None,
    ) -> None:
        try:
            access = OriginAccess(url=origin_url, ca_file=ca_file, options=dict(options or {}))
        except ValueError as error:
            raise WeightlineError(Code.BAD_CONFIG, str(error)) from None
        self._origin = Origin(access, token=token)

    def publish(
        self,
        version: str,
        source: str | os.PathLike[str],
        *,
        saved: Callable[[str], VersionView | None],
        commit: Callable[[list[tuple[str, int, str]]], T],
        include: Iterable[str] = (),
        exclude: Iterable[str] = (),
        in_place: bool = False,
        repair: bool = False,
        allow_incomplete: bool = False,
        on_progress: Callable[[Progress], None] | None = None,
    ) -> T:
        """`saved` reads a version from the catalog, and `commit` saves its files there."""
        check_version(version)
        known = saved(version)
        include, exclude = (given if isinstance(given, str) else list(given) for given in (include, exclude))
        attempts_left = _ATTEMPTS
        while True:
            entries = _run(
                upload(
                    os.fspath(source),
                    self._origin,
                    include,
                    exclude,
                    on_progress,
                    in_place=in_place,
                    repair=repair,
                    allow_incomplete=allow_incomplete,
                    saved=known,
                )
            )
            try:
                return commit([(f.path, f.bytes, f.sha256) for f in (known.files if known else entries)])
            except WeightlineError as error:
                # CONFLICT: a purge took a copy that this upload had counted on.
                attempts_left -= 1
                if error.reason.code not in (Code.CONFLICT, Code.ORIGIN_UNAVAILABLE) or not attempts_left:
                    raise


def _run(work: Coroutine[Any, Any, T]) -> T:
    """On a thread of its own, as the caller's may have a running loop. Ctrl-C lets the work clean up."""
    runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
    loop = runner.get_loop()
    task = loop.create_task(work)

    def run_to_end() -> T:
        with runner:
            return loop.run_until_complete(task)

    with ThreadPoolExecutor(1) as thread:
        outcome = thread.submit(run_to_end)
        try:
            wait([outcome])
        except KeyboardInterrupt:
            loop.call_soon_threadsafe(task.cancel)
            raise
        return outcome.result()
