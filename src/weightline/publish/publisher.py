"""Publishing for callers that are not async."""

import asyncio
import logging
import os
import threading
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from weakref import WeakSet

import uvloop
from msgspec.structs import astuple, replace

from weightline.common.config import OriginAccess
from weightline.common.files import full_path
from weightline.origin.download import manifest_of
from weightline.origin.layout import WITNESS
from weightline.origin.listing import exists
from weightline.origin.passes import is_pass
from weightline.origin.store import Origin, require_same_terms
from weightline.origin.stores import MirrorStore, Stores
from weightline.publish.checking import Check
from weightline.publish.deltas.options import choose_base
from weightline.publish.division import Divider, Division, PartsTable
from weightline.publish.plan import PublishPlan
from weightline.publish.pulling import pull
from weightline.publish.signatures import Key, check_stored, read_key
from weightline.publish.upload import PublishProgress, upload
from weightline.records.mirrors import Mirror, MirrorView
from weightline.records.names import check_version, shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Terms
from weightline.records.views import PatchBody, VersionView

T = TypeVar("T")

RENEW_S = 30.0
_ATTEMPTS = 3
_PAUSE_S = 1.0
_PATIENCE_S = 45.0
_READING_PATIENCE_S = 1800.0
"""For a controller that has to read a large file at the origin first."""
_FIRST_RUN: dict[str, int] = {}

log = logging.getLogger(__name__)


class Publisher:
    """Uploads sources to the origin, and downloads versions from it.

    It keeps its connections between calls, and several threads may use one.
    """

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
        self._stores = Stores(Origin(access, token=token))
        self._mirrors = WeakSet[MirrorStore]()
        """Those of the publishes that are under way."""

    @property
    def token(self) -> str:
        return self._stores.origin.bucket.given_token or ""

    def use(self, token: str) -> None:
        for store in (self._stores.origin, *self._mirrors.copy()):
            store.bucket.given_token = token

    @contextmanager
    def renewing(self, next_token: Callable[[], str]) -> Iterator[None]:
        """A pass lasts minutes. Each store is shown each new one, for the uploads that keep an old one."""

        async def show() -> None:
            stores = self._stores.origin, *(each for each in self._mirrors.copy() if not each.is_away)
            await asyncio.gather(*(exists(each.bucket, WITNESS) for each in stores), return_exceptions=True)

        def renew() -> None:
            while not ended.wait(RENEW_S):
                with suppress(WeightlineError):
                    self.use(renewed := next_token())
                    if is_pass(renewed):
                        _run(show())

        ended = threading.Event()
        threading.Thread(target=renew, daemon=True).start()
        try:
            yield
        finally:
            ended.set()

    def publish(
        self,
        version: str,
        source: str | os.PathLike[str],
        *,
        saved: Callable[[str, Terms | None], VersionView | None],
        commit: Callable[
            [list[tuple[str, int, str]], Sequence[str], Division, Terms, Sequence[PatchBody], str],
            VersionView,
        ],
        terms: Terms,
        mirrors: Callable[[], Iterable[MirrorView]] = tuple,
        include: Iterable[str] = (),
        exclude: Iterable[str] = (),
        in_place: bool = False,
        repair: bool = False,
        allow_incomplete: bool = False,
        accept: Iterable[str] = (),
        check: Check | None = None,
        signed_by: str | os.PathLike[str] | None = None,
        dry_run: bool = False,
        machines: int | None = None,
        part: Iterable[str] | str = (),
        parts: PartsTable | None = None,
        whole: bool = False,
        base: str | None = None,
        base_dir: str | os.PathLike[str] | None = None,
        on_progress: Callable[[PublishProgress], None] | None = None,
    ) -> VersionView | PublishPlan:
        """`saved` reads a version from the catalog, and `commit` saves its files and folders there."""
        check_version(version)
        if not (check is None or isinstance(check, str)):
            check = list(map(os.fspath, check))
        if check is not None and not "".join(check).strip():
            # As from a variable that is not set. A shell would call it a success.
            raise WeightlineError(Code.BAD_REQUEST, "--check needs a command")
        key = None if signed_by is None else read_key(signed_by)
        divider = Divider(os.fspath(source), machines, part, parts, whole)
        known = saved(version, terms)
        kept = known and Terms(known.machines, known.parts, known.only_in, known.allow_guest, known.in_memory)
        if known and kept and (repair or known.origin_broken):
            # A repair needs no options, so what it does not state stays as it was saved.
            terms = Terms(*(asked or was for asked, was in zip(astuple(terms), astuple(kept), strict=True)))
        base_option = choose_base(version, known, base, base_dir, repair, lambda name: saved(name, None))
        include, exclude, accept = (
            given if isinstance(given, str) else list(map(os.fspath, given))
            for given in (include, exclude, accept)
        )
        attempts_left = _ATTEMPTS
        plans: list[PublishPlan] = []

        def take(plan: PublishPlan) -> None:
            if kept:
                machines, parts = plan.division.machines, plan.division.parts
                require_same_terms(version, kept, replace(terms, machines=machines, parts=parts))
            plans.append(plan)

        while True:
            # Anew for each attempt, since a promotion may be why the last one failed.
            stores = self._stores_for(terms.only_in, (each for each in mirrors() if each.state != "away"))
            stores.require_place_for(terms.only_in)
            patches: list[PatchBody] = []
            entries = _run(
                upload(
                    os.fspath(source),
                    stores,
                    include,
                    exclude,
                    on_progress,
                    in_place=in_place,
                    repair=repair,
                    allow_incomplete=allow_incomplete,
                    accept=accept,
                    check=check,
                    signed_by=key,
                    dry_run=dry_run,
                    divider=divider,
                    saved=known,
                    on_plan=take,
                    base=base_option,
                    on_patches=patches.extend,
                )
            )
            if dry_run:
                return plans[-1]
            folders, division = plans[-1].folders, plans[-1].division
            files = [(f.path, f.bytes, f.sha256) for f in (known.files if known else entries)]
            try:
                result = _commit_patiently(
                    partial(
                        commit,
                        files,
                        known.folders if known else folders,
                        division,
                        terms,
                        patches,
                        plans[-1].source,
                    )
                )
            except WeightlineError as error:
                # A purge took a copy that this upload had counted on, or the copy was found damaged.
                attempts_left -= 1
                if error.reason.code is not Code.CONFLICT or error.reason.cause or not attempts_left:
                    raise
            else:
                _tell_of_other_folders(result, folders)
                return result

    def pull(
        self,
        saved: VersionView,
        folder: str | os.PathLike[str],
        mirrors: Iterable[MirrorView],
        on_progress: Callable[[PublishProgress], None] | None,
    ) -> None:
        stores = self._stores_for(saved.only_in, (each for each in mirrors if each.state != "removed"))
        place = Path(full_path(folder))
        _run(pull(stores, saved.version, saved.digest or "", place, on_progress))

    def check_signature(self, saved: VersionView, key: Key, mirrors: Iterable[MirrorView]) -> None:
        stores = self._stores_for(saved.only_in, (each for each in mirrors if each.state != "removed"))

        async def check() -> None:
            await check_stored(stores, await manifest_of(stores, saved.version, saved.digest or ""), key)

        _run(check())

    def _stores_for(self, only_in: tuple[str, ...], mirrors: Iterable[MirrorView]) -> Stores:
        records = (
            Mirror(m.name, m.url, m.options, m.places, (), m.replicated, epoch=m.epoch) for m in mirrors
        )
        stores = self._stores.with_mirrors(each for each in records if each.epoch or each.admits(only_in))
        self._mirrors.update(stores.mirrors)
        return stores


def _commit_patiently(commit: Callable[[], VersionView]) -> VersionView:
    """Repeats the commit for a while.

    A controller gives up on the origin within seconds, which must not waste a whole upload.
    """
    began = time.monotonic()
    while True:
        try:
            return commit()
        except WeightlineError as error:
            patience_s = _READING_PATIENCE_S if error.reason.cause == "origin_being_read" else _PATIENCE_S
            if error.reason.code is not Code.ORIGIN_UNAVAILABLE or time.monotonic() > began + patience_s:
                raise
        time.sleep(_PAUSE_S)


def _tell_of_other_folders(saved: VersionView, folders: Sequence[str]) -> None:
    if different := set(folders).symmetric_difference(saved.folders):
        first = min(different)
        log.warning(
            "%s keeps the empty folders that it was first saved with, so it %s %s. "
            "To change them, use a new tag.",
            saved.version,
            "still has" if first in saved.folders else "lacks",
            shown(first),
        )


def _run(work: Coroutine[Any, Any, T]) -> T:
    """Runs `work` on a thread of its own, since the caller's may have a running loop.

    Ctrl-C lets the work clean up.
    """
    if _FIRST_RUN.setdefault("pid", os.getpid()) != os.getpid():
        work.close()
        message = (
            "this process was forked from one that had already used the origin, and the storage library's "
            'threads do not survive a fork; start it with the method "spawn" or "forkserver"'
        )
        raise WeightlineError(Code.BAD_REQUEST, message)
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
