"""The supervisor of this controller's etcd member. It does what `Rejoin` decides."""

import asyncio
import logging
import secrets
from collections.abc import Awaitable, Callable
from contextlib import suppress
from enum import Enum, auto
from pathlib import Path
from time import monotonic, time
from typing import Literal

from weightline.common.config import ControllerConfig, MemberConfig
from weightline.common.files import sync, write_secret
from weightline.etcd import codec, lasting
from weightline.etcd.client import Etcd, UnavailableError, being_cancelled
from weightline.etcd.gossip import Membership, ReplicaNews, ReplicaPhase
from weightline.etcd.history_check import check_history
from weightline.etcd.reconciling import Restoration
from weightline.etcd.supervisor import applied, remembered, repair, revocation, wal
from weightline.etcd.supervisor.disk import ReplicaDisk, has_taken_snapshot
from weightline.etcd.supervisor.disk_watch import DiskWatch
from weightline.etcd.supervisor.founding import found
from weightline.etcd.supervisor.member import MemberSupervisor, WrongMemberError
from weightline.etcd.supervisor.process import EtcdProcess, listen_urls
from weightline.etcd.supervisor.programs import Programs
from weightline.etcd.supervisor.progress import CopyProgress
from weightline.etcd.supervisor.rejoin import (
    NEWS_LASTS_S,
    Action,
    Bootstrap,
    Join,
    Promise,
    Rejoin,
    Resume,
    Stop,
    Survey,
)
from weightline.etcd.supervisor.room import lack_of_room
from weightline.etcd.supervisor.slowness import LagWatch, slow_minority
from weightline.etcd.supervisor.straying import OutgrownError, StrayedError
from weightline.etcd.supervisor.surveyor import REVIEW_S, Surveyor
from weightline.etcd.supervisor.upkeep import Limits, keep_up
from weightline.net.network import HOST_NETWORK, Network
from weightline.net.pki.identity import Credentials
from weightline.records.reasons import WeightlineError

_TICK_S = 0.1
_BUSY_TICK_S = 0.02
_COMMITTING_TICK_S = 0.3
"""If the last turn saw a commit. An election begins only after a longer silence than this."""
_LONE_TICK_S = 0.5
"""A sole replica has no election to follow. News of another controller wakes it at once."""
_SILENCE_S = 30.0
"""An etcd that answers nothing for this long is started afresh. Each failure in a row doubles it."""
_ROTATE_S = 2.0
Start = Join | Resume | Bootstrap
log = logging.getLogger(__name__)


class _Cause(Enum):
    """What ended a member's run."""

    OTHER = auto()
    ERROR = auto()
    """A call to the disk failed, which says nothing about the copy."""
    EXIT = auto()
    """etcd failed, perhaps over its copy."""
    DAMAGE = auto()


def allow_bootstrap(config: ControllerConfig) -> None:
    """Lets this controller help to make an empty catalog, once. Every controller must allow it."""
    write_secret(_bootstrap_marker(config), b"", durable=True)


def _bootstrap_marker(config: ControllerConfig) -> Path:
    # Not on the data disk, where a rollback would bring it back.
    return Path(config.etcd_credentials) / "bootstrap"


def _tail_of(copy: Path) -> wal.Tail:
    if (tail := wal.read_tail(copy)) is None:
        raise FileNotFoundError(f"the log in {copy} vanished while the controller ran")
    return tail


class Replica:
    """One controller's replica of the catalog: its disk, its etcd process and its news to the others."""

    def __init__(
        self, config: ControllerConfig, limits: Limits | None = None, network: Network = HOST_NETWORK
    ) -> None:
        self.config = config
        self.network = network
        self.restoration: Restoration | None = None
        """What to start from, while this controller restores."""
        self.restored = 0
        """The last generation that this controller began from a backup."""
        self.on_news: Callable[[], None] = lambda: None
        """Called when `describe` has changed."""
        self.before_opening_alone: Callable[[], Awaitable[object]] | None = None
        """Asks the origin whether the cluster has grown since this disk was written."""
        self.before_growing: Callable[[Membership], Awaitable[object]] | None = None
        """Raises unless the origin can tell a sole controller's old folders of this list."""
        self.hears_outside: Callable[[], Awaitable[bool]] | None = None
        """Whether a machine or the origin is in touch with this controller."""
        self.lossy = False
        """Whether this host's link loses packets. The controller sets it."""
        self.disk = ReplicaDisk(Path(config.dir) / "catalog")
        self.rejoin = Rejoin(
            config.name,
            remembered.recall(config),
            _bootstrap_marker(config).exists(),
            lambda: secrets.token_hex(8),
        )
        self._watch = DiskWatch(self.disk, self.rejoin)
        self._on_disk = self._watch.call
        self.member: MemberSupervisor | None = None
        self.process: EtcdProcess | None = None
        self._programs = Programs(config.etcd_binary)
        self._surveyor = Surveyor(self.disk, self._watch, self.rejoin, self._programs)
        self._revoked: set[str] | None = None
        self._told = self.rejoin.own
        self._wake = asyncio.Event()
        self.limits = limits or Limits()
        self._failures = 0
        """Starts in a row that came to nothing."""
        self._failed_foundings = 0
        self._content_at = monotonic()

    def describe(self) -> ReplicaNews:
        return self.rejoin.own

    def hear(self, name: str, news: ReplicaNews) -> None:
        now = monotonic()
        last = self.rejoin.audible(now).get(name)
        if last is None or (news != last and news.gist != last.gist):
            self._wake.set()
        self.rejoin.hear(name, news, now)

    async def obstacle_to_restoring(self, backup: Path) -> str | None:
        """Why this disk could not hold a new generation that begins from `backup`."""
        return await self._watch.obstacle() or await self._on_disk(
            lambda: self.disk.shortage(backup.stat().st_size)
        )

    def lack_of_room(self, size: int | None = None) -> str | None:
        """Why too few of the replicas that are present could copy a new generation."""
        return lack_of_room(self.rejoin.recent(monotonic()), len(self.rejoin.own.membership.members), size)

    def stretch_limits(self, factor: float) -> None:
        """Multiplies the time limits of the supervisor and of calls to etcd, while the host is starved."""
        self.rejoin.stretch = factor
        if self.member:
            self.member.etcd.stretch = factor

    @property
    def etcd(self) -> Etcd | None:
        """This replica's etcd, or None while it would be wrong to read or write through it."""
        return self.member.etcd if self.member and self.member.opened and self.member.trusted else None

    @property
    def members(self) -> tuple[MemberConfig, ...]:
        return self.rejoin.own.membership.everyone

    @property
    def quorum(self) -> int:
        """How many controllers a commit takes. After a loss was accepted, that can be a minority."""
        everyone = len(self.rejoin.own.membership.members)
        return min(sum(not seat.learner for seat in self.rejoin.seats) or everyone, everyone) // 2 + 1

    @property
    def barred(self) -> tuple[str, ...]:
        return tuple(self.rejoin.own.membership.barred)

    @property
    def state(self) -> Literal["voting", "catching_up", "waiting"]:
        phase = self.rejoin.own.phase
        return (
            "waiting"
            if phase == ReplicaPhase.STOPPED
            else "voting"
            if phase == ReplicaPhase.VOTING
            else "catching_up"
        )

    @property
    def is_passed_over(self) -> bool:
        """Whether the others reopen the catalog without this replica, which copies it afterwards."""
        ballot = self.rejoin.own.ballot
        return bool(ballot and ballot.resumers and self.config.name not in ballot.resumers)

    @property
    def waiting_for(self) -> tuple[str, ...]:
        """The controllers that the closed catalog waits for. It is empty during a brief election or start."""
        return self.rejoin.waiting_for if monotonic() - self._content_at > NEWS_LASTS_S else ()

    @property
    def slow(self) -> frozenset[str]:
        return slow_minority(self.rejoin.recent(monotonic()), len(self.rejoin.own.membership.members))

    @property
    def is_replaced(self) -> bool:
        membership = self.rejoin.own.membership
        listed = self.config.name in (*membership.successors, *(member.name for member in membership.members))
        return not listed and self.rejoin.own.phase == ReplicaPhase.STOPPED

    def states(self) -> dict[str, str]:
        heard = self.rejoin.recent(monotonic())
        known = {
            n: "voting" if news.phase == ReplicaPhase.VOTING else "catching_up" for n, news in heard.items()
        }
        return {member.name: known.get(member.name, "down") for member in self.members}

    def trouble(self) -> str | None:
        """Why the catalog needs an operator, if it does."""
        if self.is_replaced:
            return f"{self.config.name} has been replaced and can be shut down"
        successor = self.rejoin.own.membership.successors.get(self.config.name)
        if successor and successor in self.waiting_for:
            return (
                f"{self.config.name} is being replaced, and is waiting for {', '.join(self.waiting_for)}; "
                f"start {successor}, and keep {self.config.name} while any other controller lists it"
            )
        if absent := self.waiting_for:
            if self.rejoin.is_left_behind(monotonic()):
                return (
                    f"the catalog is waiting for {', '.join(absent)}, where a later generation has begun; "
                    "mend the network or, only if that is gone for good, "
                    f"run `weightline catalog accept-loss {' '.join(absent)}`"
                )
            if self.rejoin.own.may_bootstrap and not self.rejoin.known_generation(monotonic()):
                return (
                    f"a new catalog begins once every controller runs; it is waiting for {', '.join(absent)}"
                )
            if sidelined := sorted(self.rejoin.audible(monotonic()).keys() & absent):
                return (
                    f"the catalog is waiting for {', '.join(absent)}, who may hold the only copy of a write; "
                    f"mend the disk of {', '.join(sidelined)} or, only if that cannot be done, stop that "
                    "controller and ask again"
                )
            return (
                f"the catalog is waiting for {', '.join(absent)}, who may hold the only copy of a write; "
                "bring that back or, only if it is not running anywhere, "
                f"run `weightline catalog accept-loss {' '.join(absent)}`"
            )
        if self.rejoin.lost_disks and self.rejoin.awaits_origin:
            return (
                f"the catalog is waiting for the origin, which alone can say whether {self.config.name} is "
                "still the only controller; mend the way to it or, only if this folder was not put back "
                f"from a copy, run `weightline catalog accept-loss {self.config.name}`; in a guest that has "
                "never had another, set `never_grew = true` in config.toml and restart it instead"
            )
        if lost := self.rejoin.lost_disks:
            is_old = self.rejoin.is_left_behind(monotonic())
            state = "from before the last restore or accepted loss" if is_old else "empty or damaged"
            return (
                f"the disks of {', '.join(lost)} are {state}, so writes may be lost; "
                "put a disk back, or run `weightline catalog restore FILE` "
                f"or `weightline catalog accept-loss {' '.join(lost)}`"
            )
        return None

    def notices(self) -> list[str]:
        aged = not self.config.local and self._programs.notice()
        heard = self.rejoin.audible(monotonic())
        failing = [
            f"the replica of {n} cannot run: {news.problem}" for n, news in heard.items() if news.problem
        ]
        slow = [
            f"a write through {name} takes {heard[name].lag_s:g} s, so the other controllers do its work; "
            "check its link and its disk"
            for name in sorted(self.slow & heard.keys())
        ]
        return [notice for notice in (self.trouble(), *failing, *slow, aged) if notice]

    async def run(self) -> None:
        rejoin = self.rejoin
        measuring = asyncio.create_task(self._watch.tell_room())
        try:
            await self._on_disk(self.disk.open)
            if label := self.disk.label:
                rejoin.learn(label.membership)
                rejoin.update(
                    generation=label.generation, era=label.era, stored_membership=label.membership.version
                )
            rejoin.promised = self.disk.promised
            rejoin.update(serial=revocation.serial_of(Credentials(self.config.etcd_credentials)))
            await asyncio.to_thread(listen_urls, self.config)
            await self._programs.find(self.disk.written_by)
            if label and len(self.members) == 1 and self.before_opening_alone:
                rejoin.awaits_origin = True
                await self.before_opening_alone()
            while True:
                match action := self._step():
                    case Survey():
                        await self._surveyor.survey()
                        if self._surveyor.unreadable:
                            await self._pause(REVIEW_S)
                    case Promise(ballot):
                        await self._promise()
                        rejoin.update(ballot=ballot)
                    case Join() | Resume() | Bootstrap():
                        await self._run_member(action)
                    case _:
                        await self._surveyor.review()
                        await self._pause(_TICK_S)
        finally:
            measuring.cancel()
            self.disk.close()

    def _step(self) -> Action | None:
        now = monotonic()
        self._surveyor.reconsider()
        self.rejoin.update(etcd_series=self._programs.newest_series, etcd_used=self._programs.used_series)
        self.rejoin.is_amid_a_loss = self.disk.is_amid_a_loss
        action = self.rejoin.step(now, time())
        if not self.rejoin.waiting_for or any(news.led for news in self.rejoin.recent(now).values()):
            self._content_at = now
        self._tell()
        return action

    async def _promise(self) -> None:
        """One disk whose writes hang makes no promise, as one of the faulty minority."""
        others = [news for news in self.rejoin.recent(monotonic()).values() if not news.unusable]
        if not (self._watch.writes_hang and len(others) == len(self.members) - 1 > 1):
            await self._on_disk(self.disk.promise, self.rejoin.promised)

    async def _run_member(self, action: Start) -> None:
        how = {Join: "as a learner", Resume: "as the member that it was"}.get(type(action))
        log.info("starting the catalog replica: %s", how or "as the founder of a cluster")
        self._failures += 1
        rejoin = self.rejoin
        heard, controllers = rejoin.recent(monotonic()), len(rejoin.own.membership.members)
        binary = await self._programs.choose(self.disk.written_by, heard, controllers)
        try:
            listen = await asyncio.to_thread(listen_urls, self.config)
        except WeightlineError as error:
            why, cause = str(error), _Cause.OTHER
        else:
            try:
                why, cause = await self._start_and_supervise(binary, listen, action)
            except OSError as error:
                why, cause = str(error), _Cause.ERROR
            except codec.DamagedError as error:
                why, cause = str(error), _Cause.DAMAGE
            except StrayedError:
                await self._on_disk(self.disk.set_aside)
                raise
            except OutgrownError:
                await asyncio.wrap_future(remembered.remember(self.config, rejoin.own.membership))
                raise
        log.warning("the catalog replica stopped: %s", why)
        if rejoin.own.phase == ReplicaPhase.FOUNDING:
            if cause is _Cause.DAMAGE or (
                cause is _Cause.EXIT and await self._can_run_afresh(binary, listen)
            ):
                self._failed_foundings += 1
            elif cause is not _Cause.OTHER:
                self._failed_foundings = 0
            elif self._failures > 2:
                self._surveyor.give_way()
            if self._failed_foundings >= 2:
                self._surveyor.distrust()
        shortage = await self._on_disk(self.disk.shortage)
        if shortage or cause is not _Cause.OTHER or self._failures > 2:
            rejoin.update(problem=shortage or why)
        rejoin.stopped()
        self._tell()
        await asyncio.sleep(min(_TICK_S * (2 ** min(self._failures, 6) - 1), 5.0))

    async def _can_run_afresh(self, binary: Path, listen: tuple[str, str]) -> bool:
        """Whether etcd works here with an empty copy. If so, it was the replica's own that made it fail."""
        # A disk that does not say which etcd wrote it may only need another.
        if not self.disk.written_by or await self._watch.obstacle():
            return False
        try:
            async with asyncio.timeout(_SILENCE_S * self.rejoin.stretch):
                copy = await self._on_disk(self.disk.new_copy)
                return await self._run_alone(binary, listen, copy, lambda etcd: etcd.flush(1.0)) is None
        except OSError:
            return False
        finally:
            await self._on_disk(self.disk.tidy)

    async def _run_alone(
        self, binary: Path, listen: tuple[str, str], copy: Path, work: Callable[[Etcd], Awaitable[object]]
    ) -> str | None:
        """Does some work in a cluster that nobody joins. Returns why etcd exited, if it did so first."""
        quota = self.limits.etcd_quota_bytes
        process = EtcdProcess(binary, self.config, listen, self.disk, copy, None, quota, 1)
        etcd = Etcd(self.config)
        try:
            while process.exit_status is None:
                with suppress(UnavailableError):
                    await work(etcd)
                    return None
                await asyncio.sleep(_TICK_S)
            return f"etcd exited with status {process.exit_status}; see {process.log}"
        finally:
            await process.stop()
            await etcd.close()

    async def _start_and_supervise(
        self, binary: Path, listen: tuple[str, str], action: Start
    ) -> tuple[str, _Cause]:
        """Returns why the member stopped."""
        if (
            self.rejoin.own.unusable
            and not isinstance(action, Join)
            and (why := await self._watch.obstacle())
        ):
            # A founding marks the log as the freshest, after which no other could take its place.
            return why, _Cause.ERROR
        self._revoked = None
        await self._revoke_barred()
        if not isinstance(action, Join):
            # Founding changes the log's membership, and a resumption that fails must not be tried again.
            await self._on_disk(self.disk.forbid_resuming)
        if isinstance(action, Bootstrap) and action.after_loss and action.term:
            await self._on_disk(self.disk.begin_a_loss)
        old = self.disk.current
        if old and not isinstance(action, Join) and action.entries:
            await self._on_disk(lambda: wal.append_entries(_tail_of(old), action.entries))
        reopening = isinstance(action, Bootstrap) and action.term
        logged: applied.Steps = ()
        if old and (reopening or isinstance(action, Resume)):
            logged = await self._on_disk(lambda: applied.prepare(old, _tail_of(old)))
        if reopening and old and await self._on_disk(wal.has_unreadable_record, old):
            return await self._repair(binary, listen, old, reopening)
        copy = await self._on_disk(self._prepare_copy, action)
        invitation = action.invitation if isinstance(action, Join) else None
        etcd = Etcd(self.config)
        resuming, quota = self.members if isinstance(action, Resume) else (), self.limits.etcd_quota_bytes
        process = EtcdProcess(
            binary, self.config, listen, self.disk, copy, invitation, quota, resuming=resuming
        )
        unchecked = invitation is not None and not invitation.checked
        member = MemberSupervisor(
            etcd, self.rejoin, self.disk, copy, bool(resuming), unchecked, self._on_disk, logged
        )
        self.process, self.member = process, member
        chores = [
            asyncio.create_task(keep_up(etcd, self.limits, self._place, self._being_read, self._is_checked)),
            asyncio.create_task(LagWatch(etcd, process, self.rejoin, lambda: self.lossy).run()),
            asyncio.create_task(member.compare_copy()),
            asyncio.create_task(member.check_copy()),
            noting := asyncio.create_task(member.note_quorum()),
        ]
        try:
            why = await self._supervise(process, member, action if isinstance(action, Bootstrap) else None)
            if etcd.damaged and invitation and copy != self.disk.current:
                self.rejoin.update(got_damage=True)
                return self._blame_source(), _Cause.DAMAGE
            if member.outvoted:
                self._surveyor.distrust()
            exited = _Cause.EXIT if (process.exit_status or 0) > 0 else _Cause.OTHER
            if exited is _Cause.EXIT and invitation and await self._on_disk(self._failed_on_snapshot, copy):
                self.rejoin.update(got_damage=True)
                return f"{why}; probably {self._blame_source()}", exited
            return why, _Cause.DAMAGE if etcd.damaged else exited
        finally:
            self.member = self.process = None
            self.rejoin.update(lead=None)
            for chore in chores:
                chore.cancel()
            await process.stop(politely=being_cancelled())
            await etcd.close()
            await asyncio.wait([noting])
            if (etcd.damaged or member.differs) and copy == self.disk.current:
                await self._on_disk(self.disk.forbid_resuming)

    def _failed_on_snapshot(self, copy: Path) -> bool:
        """Whether a learner had the leader's file and room for it, but has never answered from it."""
        return copy != self.disk.current and has_taken_snapshot(copy) and not self.disk.shortage()

    def _blame_source(self) -> str:
        sources = [name for name, news in self.rejoin.recent(monotonic()).items() if news.lead]
        return (
            "the copy that it was sent is damaged, so it keeps its own; if that lasts, "
            f"restart {' and '.join(sources) or 'the controller that sent it'}"
        )

    def _prepare_copy(self, action: Start) -> Path:
        if isinstance(action, Resume) and self.disk.current:
            return self.disk.current
        if not isinstance(action, Bootstrap) or action.term is None or self.disk.current is None:
            return self.disk.new_copy()
        wal.commit_tail(_tail_of(self.disk.current), action.term)
        return self.disk.current

    async def _repair(
        self, binary: Path, listen: tuple[str, str], old: Path, term: int
    ) -> tuple[str, _Cause]:
        log.warning("the replica's log has a record that etcd cannot read, so it is being repaired")
        copy = await self._on_disk(self.disk.new_copy)
        transactions = await self._on_disk(lambda: repair.copy_readably(old, _tail_of(old), copy))
        await self._on_disk(lambda: wal.commit_tail(_tail_of(copy), term))
        if why := await self._run_alone(
            binary, listen, copy, lambda etcd: repair.redo(etcd, copy, transactions)
        ):
            return why, _Cause.EXIT
        await self._on_disk(self.disk.replace_copy, copy)
        return "its log has been repaired", _Cause.OTHER

    async def _supervise(
        self, process: EtcdProcess, member: MemberSupervisor, founding: Bootstrap | None
    ) -> str:
        restoration, facts = None, lasting.Lasting()
        if founding and founding.restore:
            if self.restoration is None:
                return "the restore was given up"
            restoration = self.restoration
            facts = restoration.facts_with(await asyncio.to_thread(lasting.recall, self.config))
        elif founding and founding.after_loss:
            facts = await asyncio.to_thread(lasting.recall, self.config)
        # Each turn counts for 2 s at most, since time that this process spent paused says nothing about etcd.
        silent_s, patience_s = 0.0, _SILENCE_S * 2 ** min(self._failures, 6)
        rotate_at, restarted, progress = 0.0, False, CopyProgress(member.copy)
        while process.exit_status is None:
            began, changed, revision = monotonic(), False, member.etcd.revision
            try:
                if founding:
                    waiting = member.stopped_runs()
                    with member.checking():
                        await member.check_applied()
                        await check_history(member.etcd, alone=True)
                    await found(member.etcd, self.rejoin, founding, restoration, facts)
                    member.vouch(waiting, whole=True)
                    self.restored = founding.generation if restoration else self.restored
                    founding = None
                await member.look()
                silent_s = 0.0
                changed = await member.lead()
            except UnavailableError:
                learning = process.is_joining and not member.etcd.revision
                if learning and not restarted and await self._on_disk(has_taken_snapshot, member.copy):
                    # etcd serves only once it has applied the entry that announces it. The snapshot usually
                    # swallows that entry, and etcd would send another only after 6 s.
                    restarted = True
                    await process.restart()
                if learning and await self._on_disk(progress.is_stalled, process.pid, silent_s):
                    self.rejoin.update(problem=self._stall_problem)
                    if member.stopped_runs():
                        return "it made no progress, and gave its turn to another"
            except WrongMemberError:
                return "etcd took another member's id"
            if member.opened and not member.problem:
                await self._note_success()
                patience_s = _SILENCE_S
            if member.problem:
                self.rejoin.update(problem=member.problem)
            if member.etcd.damaged:
                return "its copy is damaged"
            if member.differs:
                return "the copies of the resumed members differ"
            if silent_s > patience_s:
                return f"etcd has not answered for {patience_s:g} s"
            if isinstance(action := self._step(), Stop):
                return action.why
            if began > rotate_at:
                rotate_at = began + _ROTATE_S
                await self._on_disk(process.rotate_log)
            if not changed:
                await self._revoke_barred()
                is_alone = member.trusted and len(self.rejoin.own.membership.everyone) == 1
                is_committing = member.trusted and member.etcd.revision > revision
                tick_s = _LONE_TICK_S if is_alone else _COMMITTING_TICK_S if is_committing else _TICK_S
                await self._pause(tick_s if member.opened else _BUSY_TICK_S)
            silent_s += min((monotonic() - began) / self.rejoin.stretch, 2.0)
        return f"etcd exited with status {process.exit_status}; see {process.log}"

    @property
    def _stall_problem(self) -> str:
        address = self.config.member.etcd_peer
        return f"its copy of the catalog makes no progress; check that the other controllers reach {address}"

    async def _revoke_barred(self) -> None:
        serials = set(filter(None, self.rejoin.own.membership.barred.values()))
        if serials != self._revoked:
            content = revocation.revocation_list(Credentials(self.config.etcd_credentials), serials)
            await self._on_disk(write_secret, self.disk.revoked, content)
            self._revoked = serials

    async def _note_success(self) -> None:
        self._failures = self._failed_foundings = 0
        self._surveyor.trust()
        self.rejoin.update(problem="", got_damage=False)
        if self.rejoin.own.may_bootstrap:
            self.rejoin.update(may_bootstrap=False)
            try:
                await asyncio.to_thread(_bootstrap_marker(self.config).unlink, missing_ok=True)
                await asyncio.to_thread(sync, self.config.etcd_credentials)
            except OSError as error:
                log.error(
                    "delete %s, or empty disks may start a new catalog: %s", error.filename, error.strerror
                )

    def _place(self) -> tuple[int, int] | None:
        states = self.states()
        if self.config.name in states and set(states.values()) == {"voting"}:
            return sorted(states).index(self.config.name), len(states)
        return None

    def _is_checked(self) -> bool:
        return bool(self.member and self.member.trusted) and self.rejoin.own.phase != ReplicaPhase.FOUNDING

    def _being_read(self) -> list[int]:
        return [news.reading for news in self.rejoin.recent(monotonic()).values() if news.reading]

    def _tell(self) -> None:
        if self.rejoin.own.gist != self._told.gist:
            if self.rejoin.own.membership != self._told.membership:
                remembered.remember(self.config, self.rejoin.own.membership)
            self._told = self.rejoin.own
            self.on_news()

    async def _pause(self, seconds: float) -> None:
        self._tell()
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds * self.rejoin.stretch):
                await self._wake.wait()
        self._wake.clear()
