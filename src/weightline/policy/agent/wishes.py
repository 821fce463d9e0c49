"""What was asked of each server's deployment and attachments, which a catalog that has lost it gets back.

A server's keeper has a copy, so it lasts exactly as long as the server does.
"""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from weightline.policy.agent.actions import ActionQueue, NoteWishes
from weightline.policy.agent.events import Booted
from weightline.policy.agent.pins import Hold
from weightline.records.attachments import Attachment, Target
from weightline.records.deployments import Wish
from weightline.records.orders import Orders
from weightline.records.reports import UP, Holding
from weightline.records.starts import Role, Start, State


@dataclass
class _Kept:
    hold: Hold
    wish: Wish | None = None
    attached: dict[str, Attachment] = field(default_factory=dict)
    """By the name that the server knows."""
    lost: tuple[Attachment, ...] = ()
    """Those of which the latest orders show that the catalog lacks them."""
    is_draining: bool = False
    is_drain_lost: bool = False
    role: Role = field(default_factory=Role)


class Wishes:
    def __init__(self, holds: Mapping[str, Hold], actions_due: ActionQueue) -> None:
        self._holds = holds
        self._actions_due = actions_due
        self._kept: dict[str, _Kept] = {}
        self._unheard: list[tuple[Hold, Wish]] = []

    def boot(self, booted: Booted) -> None:
        for server in booted.adopted:
            attached = {each.alias: each for each in server.attached}
            hold, drains = self._holds[server.start.name], server.is_draining
            self._kept[server.start.name] = _Kept(hold, server.wish, attached, (), drains, drains)
            _follow_role(self._kept[server.start.name], server.role)

    def obey(self, orders: Orders) -> None:
        """Call it after the holdings have obeyed, but with the orders as they came."""
        ordered = {start.server_id: start for start in orders.starts}
        wishes = {wish.name: wish for wish in orders.wishes}
        attached = {each.name: each for each in orders.attached}
        self._kept = {id: kept for id, kept in self._kept.items() if self._holds.get(id) is kept.hold}
        for id, start in ordered.items():
            hold = self._holds[id]
            has_wishes = start.deployment or hold.loads or _drains(start)
            if has_wishes and hold.reading is not None and id not in self._kept:
                self._kept[id] = _Kept(hold)
        self._unheard = []
        for id, kept in self._kept.items():
            start, before = ordered.get(id, kept.hold.start), kept.wish
            told = None if start.disowned else wishes.get(start.deployment or "")
            is_earlier = before is not None and before.revision[0] < orders.generation
            if before and is_earlier and not (told and told.copied >= before.revision):
                self._unheard.append((kept.hold, before))
            elif told and id in ordered:
                kept.wish = told
            has_any = kept.hold.loads or kept.attached
            news = _follow_attached(kept, start, attached, id in ordered) if has_any else {}
            begins_to_drain = id in ordered and _drains(start) and not kept.is_draining
            kept.is_draining |= begins_to_drain
            kept.is_drain_lost = kept.is_draining and not (id in ordered and start.state is State.STOPPING)
            has_new_role = _follow_role(kept, start.role)
            if kept.hold.phase in UP and (news or begins_to_drain or has_new_role or kept.wish != before):
                self._actions_due.add(NoteWishes(id, kept.wish, news, kept.is_draining, kept.role))

    def unheard(self) -> tuple[Wish, ...]:
        """The newest of each deployment."""
        wishes = sorted((wish for hold, wish in self._unheard if hold.phase in UP), key=lambda w: w.revision)
        return tuple({wish.name: wish for wish in wishes}.values())

    def added_to(self, holdings: Iterable[Holding]) -> Iterator[Holding]:
        for held in holdings:
            kept = self._kept.get(held.start_id)
            if kept and (kept.lost or kept.is_drain_lost):
                held = replace(held, attachments=kept.lost, was_draining=kept.is_drain_lost)
            yield held


def _follow_role(kept: _Kept, role: Role) -> bool:
    """Only a catalog that has lost writes gives an earlier one, which changes nothing here."""
    if role.since <= kept.role.since:
        return False
    kept.role = role
    start = kept.hold.start
    kept.hold.start = replace(start, standby=False, stands_down=role.stands_aside, role_since=role.since)
    return True


def _drains(start: Start) -> bool:
    return start.state is State.STOPPING and start.stop_at is not None


def _follow_attached(
    kept: _Kept, start: Start, asked: Mapping[str, Attachment], is_ordered: bool
) -> dict[str, Attachment | None]:
    """Returns what has changed."""
    loads = kept.hold.loads
    aliases = dict.fromkeys(alias for alias, _, _ in loads if alias)
    unordered = {key[0] for key, load in loads.items() if not (is_ordered and load.is_ordered)}
    targets = Target(start.replica_id, is_start=True), Target(start.deployment or "")
    news: dict[str, Attachment | None] = {alias: None for alias in kept.attached if alias not in aliases}
    lost = []
    for alias in aliases:
        own = kept.attached.get(alias)
        told = asked.get(targets[0].attachment(alias)) or asked.get(targets[1].attachment(alias))
        if own and (alias in unordered or (told and told.revision < own.revision)):
            lost.append(own)
        elif told and alias not in unordered and (own is None or own.revision < told.revision):
            news[alias] = told
    kept.lost = tuple(lost)
    if news:
        kept.attached = {alias: each for alias, each in (kept.attached | news).items() if each}
    return news
