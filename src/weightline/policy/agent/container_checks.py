"""The check of a Pod's mounted copies before each of its containers starts.

It is the same check as before a mount. But it needs no orders, and no outcome of it ends the pin.
"""

from collections.abc import Callable, Iterable, Mapping
from math import inf

from weightline.policy.agent.actions import ActionQueue, AnswerVolume, Inspect
from weightline.policy.agent.disk_usage import Copy
from weightline.policy.agent.events import Inspected, InspectionFailed
from weightline.policy.agent.pins import Hold, Pin
from weightline.policy.agent.verifier import is_as_read
from weightline.records.reasons import Code, Reason
from weightline.records.reports import UP

LONGEST_CREDIT_S = 300.0
"""A check counts for as long again as it took, up to the kubelet's longest pause before another try.

The kubelet cannot be held for a slow check, so it must be able to come back for the result. A start that
relies on it still gets a look at the files' stamps before it, and a read of the disk behind it.
"""
DISK_READ_COUNTS_S = 600.0
"""The disk is read behind a container's start, unless it was read or written this lately."""
READ_FIRST_BYTES = 256 * 1024 * 1024
"""Nothing shields a Pod, so the disk beneath a copy up to this size is read before its first container."""

_UNPINNED = Reason(Code.DISK_ERROR, "the agent of this node has no pin for the Pod's mounts yet")
_BLIND = Reason(Code.DISK_ERROR, "the node's store cannot be listed, so the copy cannot be checked")

Listed = Callable[[str], Copy | None]


class ContainerChecks:
    """Answers the driver, which holds a container back meanwhile."""

    def __init__(self, holds: Mapping[str, Hold], actions_due: ActionQueue) -> None:
        self._holds = holds
        self._actions_due = actions_due
        self._asked: dict[str, Hold | None] = {}
        """By target."""
        self._unread: set[str] = set()
        """The targets that wait for the disk. No check counts for them, be it an earlier one or another's."""
        self._looks: dict[int, tuple[str, list[Copy]]] = {}
        """By job: a target that relies on an earlier check, and its copies."""

    def ask(self, target: str, granted: Hold | None) -> None:
        self._asked[target] = granted

    def pins(self) -> list[Pin]:
        """Those whose files must be checked now."""
        others = self._unread.union(target for target, _ in self._looks.values())
        return [hold.pin for target, hold in self._asked.items() if hold and target not in others]

    def owns(self, job: int) -> bool:
        return job in self._looks

    def looked(self, event: Inspected | InspectionFailed, listed: Listed, now: float) -> None:
        target, copies = self._looks.pop(event.job)
        if (hold := self._asked.get(target)) is None:
            return
        are_listed = [*map(listed, hold.pin.versions)] == copies
        if isinstance(event, Inspected) and are_listed and all(is_as_read(copy, event) for copy in copies):
            hold.began_at, hold.unconfirmed = now, list(hold.pin.versions)
            self._answer(target, None)
        else:
            hold.checked_until = -inf

    def advance(self, blind: bool, listed: Listed, now: float) -> None:
        self._unread.clear()
        for target, hold in list(self._asked.items()):
            if hold is None or hold.phase not in UP:
                self._answer(target, _UNPINNED)
            elif hold.damage or blind:
                self._answer(target, hold.damage or _BLIND)
            elif unread := _to_read_first(hold, listed):
                hold.unconfirmed = sorted({*hold.unconfirmed, *unread})
                self._unread.add(target)
            elif now < hold.checked_until and all(target != each for each, _ in self._looks.values()):
                job, copies = self._actions_due.new_job(), [*filter(None, map(listed, hold.pin.versions))]
                self._looks[job] = target, copies
                self._actions_due.add(Inspect(job, {copy.folder: copy.manifest for copy in copies}, {}))
        asked = {pin.id for pin in self.pins()}
        for name, hold in self._holds.items():
            awaited = hold.start.owner and (hold.due or name in asked)
            hold.checking_since = min(hold.checking_since, now) if awaited else inf

    def checked(self, holds: Iterable[Hold], versions: tuple[str, ...], now: float) -> None:
        """These copies have just been verified, for a container or for a mount."""
        for hold in holds:
            if hold.checking_since <= now:
                hold.checked_until = now + min(now - hold.checking_since, LONGEST_CREDIT_S)
        for target, asking in list(self._asked.items()):
            if asking and asking.pin.versions == versions and target not in self._unread:
                asking.began_at = max(asking.began_at, now - DISK_READ_COUNTS_S)
                asking.unconfirmed = list(versions)
                self._answer(target, None)

    def failed(self, by_version: Mapping[str, Reason]) -> None:
        for target, hold in list(self._asked.items()):
            if hold and (reason := next(filter(None, map(by_version.get, hold.pin.versions)), None)):
                self._answer(target, reason)

    def _answer(self, target: str, refusal: Reason | None) -> None:
        if (hold := self._asked.pop(target)) and refusal is None:
            hold.has_container = True
        self._actions_due.add(AnswerVolume(target, refusal))


def _to_read_first(hold: Hold, listed: Listed) -> list[str]:
    copies = () if hold.has_container else filter(None, map(listed, hold.pin.versions))
    return [
        copy.version
        for copy in copies
        if copy.manifest.bytes <= READ_FIRST_BYTES
        and any(file.on_disk_at < hold.began_at for file in copy.files.values())
    ]
