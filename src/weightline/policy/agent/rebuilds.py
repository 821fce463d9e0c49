"""Copies that are to be rebuilt: their deltas are fetched first, and their bases are spared meanwhile.

A copy whose deltas do not come is fetched whole. They are still tried, and take over if they come in time.
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass
from enum import Enum, auto

from msgspec.structs import replace

from weightline.policy.agent.actions import ActionQueue, Expect, Note
from weightline.policy.agent.disk_usage import Copy, Stage
from weightline.policy.agent.needs import Needs
from weightline.policy.agent.stages import Stages
from weightline.records.guidance import Rebuild
from weightline.records.names import is_delta
from weightline.records.reports import CopyWork, Phase

PATIENCE_S = 8.0
"""How long a copy waits for deltas that stand still."""
PATIENCE_BESIDE_HOLDER_S = 4.0


class _Step(Enum):
    WAITING = auto()
    GAVE_UP = auto()
    BEGUN = auto()


@dataclass(slots=True)
class _Rebuilding:
    advice: Rebuild
    advanced_at: float
    step: _Step
    delta_bytes: int = 0
    has_room: bool = False


class Rebuilds:
    def __init__(self, actions_due: ActionQueue) -> None:
        self.waiting: set[str] = set()
        """The copies whose fetch may not begin yet."""
        self._actions_due = actions_due
        self._copies: dict[str, _Rebuilding] = {}
        self._expected: set[str] = set()

    def advance(self, needs: Needs, stages: Stages, failed: Collection[str], now: float) -> None:
        if not (needs.rebuilds or self._copies):
            return
        # One with no room starts afresh. A full disk refuses it as warming until the start's orders arrive.
        before = {version: each for version, each in self._copies.items() if each.has_room}
        copies, self._copies = stages.usage.copies, {}
        for version, advice in needs.rebuilds.items():
            if not _is_whole(copy := copies.get(version)):
                step = _Step.GAVE_UP if _is_half_done(copy) else _Step.WAITING
                each = self._copies[version] = before.get(version) or _Rebuilding(advice, now, step)
                each.advice, each.has_room = advice, copy is not None
                self._review(version, each, needs, stages, failed, now)
        self.waiting = {version for version, each in self._copies.items() if each.step is _Step.WAITING}
        expected = {v for v, each in self._copies.items() if not (each.step is _Step.GAVE_UP or v in failed)}
        if expected != self._expected:
            self._expected = expected
            self._actions_due.add(Expect(frozenset(f.digest for v in expected for f in needs.ahead[v].files)))

    def shown(self, works: list[CopyWork]) -> Iterator[CopyWork]:
        """A delta's fetch is a part of its copy's."""
        by_name = {work.version: work for work in works} if self._copies else {}
        for work in works:
            if each := self._copies.get(work.version):
                yield _shown(work, each, [by_name[name] for name in each.advice.deltas if name in by_name])
            elif not is_delta(work.version):
                yield work

    def _review(
        self,
        version: str,
        each: _Rebuilding,
        needs: Needs,
        stages: Stages,
        failed: Collection[str],
        now: float,
    ) -> None:
        copies, was = stages.usage.copies, each.step
        copy, plan = copies.get(version), needs.plans.get(version)
        pending = [name for name in each.advice.deltas if not _is_whole(copies.get(name))]
        delta_bytes = sum(_done_bytes(copies.get(name)) for name in each.advice.deltas)
        if delta_bytes != each.delta_bytes:
            each.delta_bytes, each.advanced_at = delta_bytes, now
        patience_s = PATIENCE_BESIDE_HOLDER_S if plan and not plan.reads_origin else PATIENCE_S
        is_hopeless = each.advice.base not in copies or any(name in failed for name in (version, *pending))
        if was is _Step.WAITING and (is_hopeless or (pending and now > each.advanced_at + patience_s)):
            each.step = _Step.GAVE_UP
            if copy:
                self._actions_due.add(Note(f"no longer waiting to rebuild {version} from {each.advice.base}"))
        elif not (pending or is_hopeless or (was is _Step.GAVE_UP and _is_half_done(copy))):
            each.step = _Step.BEGUN
        lacks_recipe = was is not _Step.BEGUN and each.step is not _Step.GAVE_UP
        if copy and copy.stage is Stage.FETCHING and lacks_recipe:
            stages.end_job(copy)


def _shown(work: CopyWork, each: _Rebuilding, deltas: list[CopyWork]) -> CopyWork:
    trees = (tree for delta in deltas for tree in (replace(delta, shares=()), *delta.shares))
    # A fetch has details only once it has rebuilt all that it can.
    fetches = any(w.detail and any(s.lacking_bytes for s in w.detail.stripes) for w in (work, *work.shares))
    lacks_room = work.reason is not None and work.reason.cause == "last_copy"
    is_whole = each.step is _Step.GAVE_UP or fetches or lacks_room
    work = replace(work, shares=(*work.shares, *trees), falls_back=is_whole)
    if each.step is _Step.WAITING and not lacks_room:
        reason = work.reason or next((delta.reason for delta in deltas if delta.reason), None)
        done_bytes = min(work.done_bytes + each.delta_bytes, work.total_bytes)
        work = replace(work, phase=Phase.FETCHING, done_bytes=done_bytes, reason=reason)
    elif each.step is _Step.BEGUN and work.phase is Phase.FETCHING:
        work = replace(work, done_bytes=min(max(work.done_bytes, each.delta_bytes), work.total_bytes))
    return work if is_whole else replace(work, base=each.advice.base)


def _is_whole(copy: Copy | None) -> bool:
    return copy is not None and copy.stage in (Stage.FLUSHING, Stage.LISTED)


def _done_bytes(copy: Copy | None) -> int:
    if copy and _is_whole(copy):
        return copy.manifest.bytes
    return copy.progress.done_bytes if copy and copy.progress else 0


def _is_half_done(copy: Copy | None) -> bool:
    asked = sum(file.bytes for file in copy.targets) if copy and copy.progress else 0
    return copy is not None and 2 * (copy.manifest.bytes - _done_bytes(copy)) < asked
