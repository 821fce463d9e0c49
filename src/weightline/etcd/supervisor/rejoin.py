"""When a replica may start, and when it must stop. Pure: news and time in, one action out.

An old disk cannot tell that it is old, so while a cluster has a leader, a replica returns as a new, empty
learner. Otherwise all stop, agree that they have, and compare their logs. Then the freshest quorum resumes
its members. Where that is not safe or fails, the freshest replica founds a cluster that the others join.
"""

from collections.abc import Callable, Collection, Sequence
from typing import Any

from msgspec.structs import replace

from weightline.etcd.gossip import (
    EMPTY,
    Ballot,
    Invitation,
    LogPosition,
    Membership,
    Override,
    ReplicaNews,
    ReplicaPhase,
    StoppedMember,
)
from weightline.etcd.supervisor.resumption import choose_founder, choose_resumers, missing_entries
from weightline.etcd.supervisor.roster import EtcdMember, voters_needed
from weightline.records.base import Data
from weightline.records.levels import LEVEL

NEWS_LASTS_S = 2.0
OVERRIDE_LASTS_S = 60.0
LEADERLESS_S = 15.0
"""After this long, members that could elect a leader but do not are restarted as well."""


class Survey(Data):
    """Read the log, and call `surveyed`."""


class Promise(Data):
    """Write `Rejoin.promised` to disk, and only then put the ballot in the news."""

    ballot: Ballot


class Join(Data):
    invitation: Invitation


class Resume(Data):
    """Append `entries` to the log on this disk, and start its member again."""

    entries: tuple[bytes, ...] = ()


class Bootstrap(Data):
    era: int
    generation: int
    voters_needed: int
    term: int | None
    """The Raft term under which this disk's log goes on. None starts from nothing, or from a backup."""
    after_loss: bool = False
    restore: bool = False
    entries: tuple[bytes, ...] = ()
    """To append to the log first. They are the end of a fresher one, whose disk is unusable."""


class Stop(Data):
    why: str


Action = Survey | Promise | Join | Resume | Bootstrap | Stop


class Rejoin:
    """Decides, from the replicas' news, when this one may start a member and when it must stop.

    `own` is what to tell the others. After a Join, Resume or Bootstrap, call `stopped` once etcd is gone.
    """

    def __init__(
        self, name: str, membership: Membership, may_bootstrap: bool, new_run_id: Callable[[], str]
    ) -> None:
        self.name = name
        self.own = ReplicaNews(
            ReplicaPhase.STOPPED,
            new_run_id(),
            membership,
            may_bootstrap=may_bootstrap,
            level=LEVEL,
            checks_copy=True,
        )
        self.seats: Sequence[EtcdMember] = ()
        """etcd's membership, as the running member has it."""
        self.promised = 0
        """The latest era that it has backed. Set it from the disk."""
        self.is_amid_a_loss = False
        """An accepted loss has changed its log, and has not begun its generation. Set it from the disk."""
        self.waiting_for: tuple[str, ...] = ()
        self.lost_disks: tuple[str, ...] = ()
        """Set when so many are empty or old that a write may be gone, and only an operator can go on."""
        self.generation_elsewhere = 0
        """The latest that the origin has told of. An absent controller may be running it."""
        self.awaits_origin = False
        """A sole replica has no fellow to say that its disk is old, so it opens only on the origin's word."""
        self.stretch = 1.0
        """News lasts, and elections may take, this many times longer than usual."""
        self._new_run_id = new_run_id
        self._heard: dict[str, tuple[float, ReplicaNews]] = {}
        self._backed_another = False
        self._has_backed = False
        """Whether this run has backed a ballot.

        Only its first may name resumers, so that no two ballots are acted on at once.
        """
        self._missing: tuple[bytes, ...] = ()
        """The log entries that it needs before it resumes under its ballot."""
        self._question: object = None
        self._led_at = 0.0
        self._listed_at = 0.0
        self._override_until = 0.0
        self._ordered = 0
        self._had_data = False
        """Whether some disk has held a catalog since this replica's operator accepted a loss."""

    def update(self, **fields: Any) -> None:
        self.own = replace(self.own, **fields)

    def hear(self, name: str, news: ReplicaNews, now: float) -> None:
        if name != self.name:
            self._heard[name] = (now, news)
            self.learn(news.membership)

    def learn(self, membership: Membership) -> None:
        if membership.recency > self.own.membership.recency:
            self.update(membership=membership)

    def hear_of(self, lists: Collection[Membership]) -> None:
        """Takes the lists of controllers that leaders have left at the origin."""
        self.awaits_origin = False
        self.generation_elsewhere = max((each.generation for each in lists), default=0)
        for each in lists if self.own.generation else ():
            is_listed = any(member.name == self.name for member in each.members)
            if each.generation == self.own.generation or (
                each.generation > self.own.generation and is_listed
            ):
                self.learn(each)

    def is_left_behind(self, now: float) -> bool:
        """Whether there is a later generation. An absent controller runs it, or all disks were set back.

        One that an operator has just begun is the latest, even if a slow clock has given it a lower number.
        """
        known = self.known_generation(now)
        return self.generation_elsewhere > known > 0 and (known != self._ordered or bool(self.absent(now)))

    def recent(self, now: float) -> dict[str, ReplicaNews]:
        """The news of the replicas that take part: this one, and those that are heard and not sidelined."""
        return {n: news for n, news in self.audible(now).items() if n == self.name or not news.sidelined}

    def audible(self, now: float) -> dict[str, ReplicaNews]:
        names = {member.name for member in self.own.membership.everyone}
        since = now - NEWS_LASTS_S * self.stretch
        others = {name: news for name, (at, news) in self._heard.items() if at > since and name in names}
        return others | {self.name: self.own}

    def known_generation(self, now: float) -> int:
        return max(news.generation for news in self.recent(now).values())

    def absent(self, now: float) -> tuple[str, ...]:
        heard = self.recent(now)
        return tuple(member.name for member in self.own.membership.everyone if member.name not in heard)

    def stopped(self) -> None:
        """Records that the member has stopped, under a new run id."""
        self.update(
            phase=ReplicaPhase.STOPPED,
            run_id=self._new_run_id(),
            member_id=0,
            position=None,
            ballot=None,
            lead=None,
            led=False,
        )
        self.update(member=None, copy_hash=(), reading=0, lag_s=0.0, unusable=False, last_entries=())
        self.seats, self._backed_another, self._has_backed = (), False, False

    def surveyed(self, position: LogPosition, member: StoppedMember | None = None) -> None:
        self.update(position=position, member=member)

    def surveyed_unusable(self, position: LogPosition, last_entries: tuple[bytes, ...]) -> None:
        self.update(position=position, member=None, unusable=True, last_entries=last_entries)

    def order(self, absent: tuple[str, ...], restore: bool, now: float, wall_s: float) -> Override:
        generation = _next_generation(max(self.known_generation(now), self.generation_elsewhere), wall_s)
        override = Override(generation, absent, self.name if restore else None)
        self.update(override=override)
        self._override_until, self._had_data = now + OVERRIDE_LASTS_S, False
        return override

    def step(self, now: float, wall_s: float) -> Action | None:
        heard = self.recent(now)
        generation, era = self.known_generation(now), max(news.era for news in heard.values())
        # Someone who knows a later era has seen this leader's cluster given up.
        leaders = [news for news in heard.values() if news.lead and news.era == era]
        lapsed = now > self._override_until and self.own.phase != ReplicaPhase.FOUNDING
        if (own := self.own.override) and (own.generation <= generation or lapsed):
            self.update(override=None)
        orders = (news.override for news in self.recent(now).values() if news.override)
        override = max((o for o in orders if o.generation > generation), key=_rank, default=None)
        if leaders and override and not override.restorer:
            # The absent came back in time, so there is no loss to accept.
            override = None
            self.update(override=None)
        if (
            not leaders
            or self.own.phase == ReplicaPhase.STOPPED
            or any(self._is_listed(news) for news in leaders)
        ):
            self._listed_at = now
        self._ordered = override.generation if override else self._ordered
        if self.generation_elsewhere and not (self.absent(now) or self.is_left_behind(now)):
            self.generation_elsewhere = 0
        excused = override.absent if override else ()
        self.waiting_for = () if leaders else tuple(n for n in self.absent(now) if n not in excused)
        self.lost_disks = ()
        if leaders or self.waiting_for or self.own.phase in (ReplicaPhase.STOPPED, ReplicaPhase.FOUNDING):
            self._led_at = now

        if self.own.phase == ReplicaPhase.FOUNDING:
            return None
        if self.own.phase != ReplicaPhase.STOPPED:
            why = self._reason_to_stop(heard, leaders, override, now)
            return Stop(why) if why else None
        if leaders and not override:
            return None if self.is_left_behind(now) else self._accept_invitation(leaders)
        if self.waiting_for:
            return None
        names = [member.name for member in self.own.membership.everyone if member.name not in excused]
        if self.name not in names or any(name not in heard for name in names):
            return None
        if self.own.position is None:
            return Survey()
        self.awaits_origin &= len(self.own.membership.everyone) == 1 and generation != self._ordered
        if (self.awaits_origin or self.is_left_behind(now)) and not override:
            self.lost_disks = tuple(names)
            return None
        if self.own.ballot and self.own.ballot.resumers:
            return self._resume_if_agreed(self.own.ballot, heard, override)
        return self._vote({name: heard[name] for name in names}, override, wall_s)

    def _is_listed(self, leader: ReplicaNews) -> bool:
        return leader.lead is not None and self.own.member_id in leader.lead.member_ids

    def _reason_to_stop(
        self, heard: dict[str, ReplicaNews], leaders: list[ReplicaNews], override: Override | None, now: float
    ) -> str | None:
        if override or self.is_left_behind(now):
            return "an operator began a new generation"
        if leaders:
            # A deposed leader's news runs out first, so that it cannot stop a member that it never knew.
            left_out = now - self._listed_at > NEWS_LASTS_S * self.stretch
            return "the cluster went on without this member" if left_out else None
        if self.waiting_for:
            # An absent member may yet complete a quorum, and without it there can be no founding.
            return None
        running = {news.member_id for news in heard.values()}
        voters = [seat.id for seat in self.seats if not seat.learner]
        if self.own.phase == ReplicaPhase.VOTING:
            hopeless = len(running.intersection(voters)) <= len(voters) // 2
        elif (ballot := self.own.ballot) and ballot.resumers:
            hopeless = any(name not in heard or heard[name].ballot != ballot for name in ballot.resumers)
        else:
            hopeless = all(
                news.phase not in (ReplicaPhase.VOTING, ReplicaPhase.FOUNDING) for news in heard.values()
            )
        if hopeless:
            return "too few members run to elect a leader"
        return "no leader was elected" if now - self._led_at > LEADERLESS_S * self.stretch else None

    def _accept_invitation(self, leaders: list[ReplicaNews]) -> Join | None:
        for news in leaders:
            if news.ballot and news.ballot.resumers and news.ballot == self.own.ballot:
                # Every resumer has started, so nobody can act on that ballot any more.
                self.update(ballot=None)
                self._has_backed = False
            if news.lead and (invitation := news.lead.invitation) and invitation.run_id == self.own.run_id:
                self.update(phase=ReplicaPhase.LEARNING, member_id=invitation.member_id)
                self.update(ballot=None, member=None)
                return Join(invitation)
        return None

    def _resume_if_agreed(
        self, ballot: Ballot, heard: dict[str, ReplicaNews], override: Override | None
    ) -> Resume | None:
        run_ids = {name: news.run_id for name, news in heard.items()}
        ballots = [news.ballot for news in heard.values()]
        if override or run_ids != ballot.run_ids or any(other not in (None, ballot) for other in ballots):
            self.update(ballot=None)
        elif self.name in ballot.resumers and self.own.member and None not in ballots:
            self.update(phase=ReplicaPhase.LEARNING, member_id=self.own.member.id, member=None)
            return Resume(self._missing)
        return None

    def _vote(self, heard: dict[str, ReplicaNews], override: Override | None, wall_s: float) -> Action | None:
        positions = {
            n: s.position for n, s in heard.items() if s.phase == ReplicaPhase.STOPPED and s.position
        }
        if len(positions) < len(heard):
            return None
        founder, freshest = choose_founder(heard)
        best = positions[freshest]
        if override and override == self.own.override and not override.restorer:
            if best == EMPTY and self._had_data:
                # The last disk has turned out to be damaged too, and the operator has not accepted that.
                self.update(override=None)
                self.stopped()
                return None
            self._had_data |= best != EMPTY
        controllers = len(self.own.membership.members)
        # Until a new cluster has opened, its empty disks have lost nothing.
        lost = tuple(n for n in heard if positions[n] == EMPTY and not heard[n].may_bootstrap)
        # Nor has a successor that never voted, for which the old controller's disk stands.
        lost = tuple(n for n in lost if n not in self.own.membership.successors.values())
        if not override and len(lost) > (0 if best == EMPTY else controllers // 2):
            self.lost_disks = lost
            return None

        run_ids = {name: news.run_id for name, news in heard.items()}
        is_first, self._has_backed = not self._has_backed, True
        may_resume = is_first and not override and not self.own.membership.leaving
        if may_resume and (resumers := choose_resumers(heard, controllers, self.promised)):
            self._missing = missing_entries(self.own, heard[resumers[0]]) if self.name in resumers else ()
            self.update(ballot=Ballot(run_ids, 0, None, resumers))
            return None

        founder = (override and override.restorer) or founder
        if founder != self.name:
            self._backed_another = True
        elif self._backed_another:
            # The other may still be acting on this run's earlier ballot.
            self.stopped()
            return None
        if self._question != (run_ids, override):
            # An earlier founder may have vanished with its disk, and the disk may yet come back. Only our
            # promises remember it. The clock helps after a loss, when those with promises may be absent.
            self._question = (run_ids, override)
            self.update(floor=max(self.promised, self.own.era, int(wall_s)))
        ballot = Ballot(run_ids, 1 + max(self.own.floor, *(news.floor for news in heard.values())), override)
        if ballot != self.own.ballot:
            self.promised = max(self.promised, ballot.era)
            return Promise(ballot)
        if founder != self.name or any(news.ballot != ballot for news in heard.values()):
            return None

        self.update(phase=ReplicaPhase.FOUNDING)
        needed = min(voters_needed(controllers), len(heard))
        generation = override.generation if override else self.own.generation or _next_generation(0, wall_s)
        if override and override.restorer:
            return Bootstrap(ballot.era, generation, needed, None, after_loss=True, restore=True)
        term = None if best == EMPTY else max(best.term, best.latest_term) + 1
        entries = missing_entries(self.own, heard[freshest])
        if self.is_amid_a_loss and not override:
            generation = _next_generation(max(self.own.generation, self.generation_elsewhere), wall_s)
        after_loss = override is not None or self.is_amid_a_loss
        return Bootstrap(ballot.era, generation, needed, term, after_loss, entries=entries)


def _next_generation(known: int, wall_s: float) -> int:
    """A generation above every earlier one.

    It is at least the time of day, since agents may remember generations that no disk here does.
    """
    return max(known, int(wall_s)) + 1


def _rank(override: Override) -> tuple[int, str, tuple[str, ...]]:
    return override.generation, override.restorer or "", override.absent
