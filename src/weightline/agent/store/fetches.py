"""The transfers that fill one copy. A part has one for its own files and one for each share, side by side."""

import asyncio
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from weightline.records.manifests import Manifest
from weightline.records.plans import FetchPlan, Recipe
from weightline.records.reports import CopyWork
from weightline.transfer.files import ArrivingFile, Handle
from weightline.transfer.service import Fetch, Transfers
from weightline.transfer.stripes import Allowance


class Fetches:
    """It is used like one `Fetch`."""

    def __init__(
        self,
        transfers: Transfers,
        manifest: Manifest,
        targets: Mapping[str, Path],
        plan: FetchPlan | None,
        urgent: bool,
        handles: Mapping[str, Handle],
        recipe: Recipe | None = None,
        allowance: Allowance | None = None,
    ) -> None:
        self._name = manifest.version
        self._by_tree: dict[str, Fetch] = {}
        for tree in manifest.by_tree():
            digests = tree.distinct_files()
            self._by_tree[tree.version] = transfers.fetch(
                tree,
                {digest: path for digest, path in targets.items() if digest in digests},
                self._plan_of(tree.version, plan),
                urgent,
                {digest: handle for digest, handle in handles.items() if digest in digests},
                recipe,
                allowance,
            )

    def update(self, plan: FetchPlan | None, urgent: bool) -> None:
        for tree, fetch in self._by_tree.items():
            fetch.update(self._plan_of(tree, plan), urgent)

    def file(self, digest: str) -> ArrivingFile:
        return next(fetch.files[digest] for fetch in self._by_tree.values() if digest in fetch.files)

    def work(self) -> CopyWork:
        own, *shares = works = [fetch.work() for fetch in self._by_tree.values()]
        if not shares:
            return own
        return replace(
            own,
            done_bytes=sum(work.done_bytes for work in works),
            total_bytes=sum(work.total_bytes for work in works),
            bytes_per_s=sum(work.bytes_per_s for work in works),
            reason=next((work.reason for work in works if work.reason), None),
            shares=tuple(shares),
        )

    @property
    def needs_source(self) -> bool:
        return any(fetch.needs_source for fetch in self._by_tree.values())

    @property
    def found_bytes(self) -> int:
        return sum(fetch.found_bytes for fetch in self._by_tree.values())

    def sources(self) -> list[tuple[int, str, int, float, float]]:
        return [row for fetch in self._by_tree.values() for row in fetch.sources()]

    def backlog(self) -> tuple[int, float]:
        backlogs = [fetch.backlog() for fetch in self._by_tree.values()]
        return sum(size for size, _ in backlogs), max(rate for _, rate in backlogs)

    async def wait(self) -> dict[str, bytes]:
        chunk_lists = await asyncio.gather(*(fetch.wait() for fetch in self._by_tree.values()))
        return {digest: hashes for each in chunk_lists for digest, hashes in each.items()}

    async def close(self) -> None:
        await asyncio.gather(*(fetch.close() for fetch in self._by_tree.values()))

    def _plan_of(self, tree: str, plan: FetchPlan | None) -> FetchPlan | None:
        return plan.shares.get(tree) if plan and tree != self._name else plan
