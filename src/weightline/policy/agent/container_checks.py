"""The check of a Pod's mounted copies before each of its containers starts.

It is the same check as before a mount, and a read of the disk, since nothing can shield a container. Both
follow the request for that container. The driver asks several times for one, and after the first answer gets
a look at the files' stamps. None of it needs orders, and no outcome ends the pin.
"""

from collections.abc import Callable, Iterable, Mapping

from weightline.policy.agent.actions import ActionQueue, AnswerVolume, Inspect
from weightline.policy.agent.disk_usage import Copy
from weightline.policy.agent.events import Inspected, InspectionFailed
from weightline.policy.agent.pins import Hold, Pin
from weightline.policy.agent.verifier import is_as_read
from weightline.records.reasons import Code, Reason
from weightline.records.reports import UP

_UNPINNED = Reason(Code.DISK_ERROR, "the agent of this node has no pin for the Pod's mounts yet")
_BLIND = Reason(Code.DISK_ERROR, "the node's store cannot be listed, so the copy cannot be checked")

Listed = Callable[[str], Copy | None]
Unread = Callable[[Hold], list[str]]


class ContainerChecks:
    """Answers the driver, which holds a container back meanwhile."""

    def __init__(self, holds: Mapping[str, Hold], actions_due: ActionQueue) -> None:
        self._holds = holds
        self._actions_due = actions_due
        self._asked: dict[str, Hold | None] = {}
        """By target."""
        self._requests: dict[Hold, str] = {}
        """Those that have yet to be given their time."""
        self._looks: dict[int, tuple[str, list[Copy], float]] = {}
        """By job: a target whose check has passed, its copies, and the time of its request."""

    def ask(self, target: str, granted: Hold | None, request: str) -> None:
        self._asked[target] = granted
        if granted and not (request and request == granted.container):
            self._requests[granted] = request

    def owes(self, target: str, request: str) -> bool:
        """Whether it has yet to answer, although the answer to an earlier request may be on its way."""
        return bool(request and (hold := self._asked.get(target)) and hold.container == request)

    def pins(self) -> list[Pin]:
        """Those whose files must be checked now."""
        return [hold.pin for hold in self._asked.values() if hold and not hold.is_checked]

    def owns(self, job: int) -> bool:
        return job in self._looks

    def looked(self, event: Inspected | InspectionFailed, listed: Listed) -> None:
        target, copies, began_at = self._looks.pop(event.job)
        if not ((hold := self._asked.get(target)) and hold.is_checked and hold.began_at == began_at):
            return
        are_listed = [*map(listed, hold.pin.versions)] == copies
        if isinstance(event, Inspected) and are_listed and all(is_as_read(copy, event) for copy in copies):
            self._answer(target, None)
        else:
            hold.is_checked = False

    def advance(self, blind: bool, listed: Listed, unread: Unread, now: float) -> None:
        for asking, request in self._requests.items():
            asking.container, asking.is_checked, asking.began_at = request, False, now
        self._requests.clear()
        for target, hold in list(self._asked.items()):
            if hold is None or hold.phase not in UP:
                self._answer(target, _UNPINNED)
            elif hold.damage or blind:
                self._answer(target, hold.damage or _BLIND)
            elif hold.is_checked and (versions := unread(hold)):
                hold.unconfirmed = versions
            elif hold.is_checked and all(target != look[0] for look in self._looks.values()):
                job, copies = self._actions_due.new_job(), [*filter(None, map(listed, hold.pin.versions))]
                self._looks[job] = target, copies, hold.began_at
                self._actions_due.add(Inspect(job, {copy.folder: copy.manifest for copy in copies}, {}))

    def checked(self, holds: Iterable[Hold], unread: Unread) -> None:
        """Their copies have just been verified, for a container or for a mount."""
        for hold in holds:
            for target in [target for target, asking in self._asked.items() if asking is hold]:
                hold.is_checked = True
                if not unread(hold):
                    self._answer(target, None)

    def failed(self, by_version: Mapping[str, Reason]) -> None:
        for target, hold in list(self._asked.items()):
            if hold and (reason := next(filter(None, map(by_version.get, hold.pin.versions)), None)):
                self._answer(target, reason)

    def _answer(self, target: str, refusal: Reason | None) -> None:
        del self._asked[target]
        self._actions_due.add(AnswerVolume(target, refusal))
