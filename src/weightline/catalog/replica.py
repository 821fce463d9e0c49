"""The supervisor of this controller's etcd member. It does what `Rejoin` decides."""

import asyncio
import logging
import secrets
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from time import monotonic, time
from typing import Literal

from aetcd import rpc

from weightline.catalog import codec, wal
from weightline.catalog.binary import end_of_life_notice, find_etcd
from weightline.catalog.disk import ReplicaDisk
from weightline.catalog.etcd import SLOW_CALL_S, Etcd, UnavailableError
from weightline.catalog.member import Member
from weightline.catalog.news import EMPTY, Membership, Phase, ReplicaNews
from weightline.catalog.process import EtcdProcess, listen_urls
from weightline.catalog.rejoin import Found, Join, Rejoin, Stop, Survey
from weightline.protocol.config import ControllerConfig, MemberConfig
from weightline.protocol.files import write_secret
from weightline.records.catalog import CATALOG_FORMAT

_TICK_S = 0.1
_BUSY_TICK_S = 0.02
log = logging.getLogger(__name__)


def allow_bootstrap(config: ControllerConfig) -> None:
    """Lets this controller help to make an empty catalog, once. Every controller must allow it."""
    write_secret(_bootstrap_marker(config), b"")


def _bootstrap_marker(config: ControllerConfig) -> Path:
    # Not on the data disk, where a rollback would bring it back.
    return Path(config.etcd_credentials) / "bootstrap"


class Replica:
    def __init__(self, config: ControllerConfig) -> None:
        self.config = config
        self.on_news: Callable[[], None] = lambda: None
        """Called when `describe` has changed."""
        self.disk = ReplicaDisk(Path(config.dir) / "catalog")
        self.rejoin = Rejoin(
            config.name,
            Membership(0, config.members),
            _bootstrap_marker(config).exists(),
            lambda: secrets.token_hex(8),
        )
        self.member: Member | None = None
        self.process: EtcdProcess | None = None
        self._binary: Path | None = None
        self._told = self.rejoin.own
        self._wake = asyncio.Event()
        self._failed_foundings = 0

    def describe(self) -> ReplicaNews:
        return self.rejoin.own

    def hear(self, name: str, news: ReplicaNews) -> None:
        now = monotonic()
        if news != self.rejoin.recent(now).get(name):
            self._wake.set()
        self.rejoin.hear(name, news, now)

    @property
    def etcd(self) -> Etcd | None:
        """None while it would be wrong to read or write through this replica."""
        return self.member.etcd if self.member and self.member.opened else None

    @property
    def members(self) -> tuple[MemberConfig, ...]:
        return self.rejoin.own.membership.everyone

    @property
    def state(self) -> Literal["voting", "catching_up", "waiting"]:
        phase = self.rejoin.own.phase
        return "waiting" if phase == Phase.STOPPED else "voting" if phase == Phase.VOTING else "catching_up"

    @property
    def waiting_for(self) -> tuple[str, ...]:
        return self.rejoin.waiting_for

    def states(self) -> dict[str, str]:
        heard = self.rejoin.recent(monotonic())
        known = {n: "voting" if news.phase == Phase.VOTING else "catching_up" for n, news in heard.items()}
        return {member.name: known.get(member.name, "down") for member in self.members}

    def trouble(self) -> str | None:
        """Why the catalog needs an operator, if it does."""
        if all(member.name != self.config.name for member in self.members):
            return f"{self.config.name} has been replaced and can be shut down"
        if absent := ", ".join(self.waiting_for):
            return (
                f"the catalog is waiting for {absent}, whose disk may hold the only copy of a write; "
                "bring it back, or run `weightline catalog accept-loss`"
            )
        if lost := ", ".join(self.rejoin.lost_disks):
            return (
                f"the catalog's disks on {lost} are empty or damaged, so writes may be gone; "
                "put a disk back, or run `weightline catalog restore` or `weightline catalog accept-loss`"
            )
        return None

    def notices(self) -> list[str]:
        aged = self._binary and not self.config.local and end_of_life_notice(self._binary)
        return [notice for notice in (self.trouble(), aged) if notice]

    async def run(self) -> None:
        rejoin = self.rejoin
        try:
            await asyncio.to_thread(self.disk.open)
            if label := self.disk.label:
                rejoin.learn(label.membership)
                rejoin.update(generation=label.generation)
            self._binary = binary = await asyncio.to_thread(find_etcd, self.config.etcd_binary)
            while True:
                match action := rejoin.step(monotonic(), time()):
                    case Survey():
                        usable = self._failed_foundings < 2
                        rejoin.surveyed(await asyncio.to_thread(self.disk.position) if usable else EMPTY)
                    case Join() | Found():
                        self._tell()
                        await self._run_member(binary, action)
                        rejoin.stopped()
                    case _:
                        await self._pause(_TICK_S)
        finally:
            self.disk.close()

    async def _run_member(self, binary: Path, action: Join | Found) -> None:
        log.info("starting the catalog replica: %s", action)
        listen = await asyncio.to_thread(listen_urls, self.config)
        copy = await asyncio.to_thread(self._prepare_copy, action)
        invitation = action.invitation if isinstance(action, Join) else None
        etcd = Etcd(self.config)
        process = self.process = EtcdProcess(binary, self.config, listen, self.disk, copy, invitation)
        member = self.member = Member(etcd, self.rejoin, self.disk, copy)
        why = None
        try:
            why = await self._supervise(process, member, action if isinstance(action, Found) else None)
            log.warning("the catalog replica stopped: %s", why)
        finally:
            self.member = self.process = None
            await process.stop(politely=why is None)
            await etcd.close()
        if self.rejoin.own.phase == Phase.FOUNDING:
            self._failed_foundings += 1
        if member.answered_at is None:
            await asyncio.sleep(_TICK_S)

    def _prepare_copy(self, action: Join | Found) -> Path:
        if isinstance(action, Join) or action.term is None or self.disk.current is None:
            return self.disk.new_copy()
        if (tail := wal.read_tail(self.disk.current)) is None:
            raise RuntimeError(f"the log in {self.disk.current} vanished while the controller ran")
        wal.commit_tail(tail, action.term)
        return self.disk.current

    async def _supervise(self, process: EtcdProcess, member: Member, founding: Found | None) -> str:
        """Returns why the member must stop."""
        while process.exit_status is None:
            changed = False
            with suppress(UnavailableError):
                if founding:
                    await self._write_header(member.etcd, founding)
                    founding = None
                await member.look()
                self._tell()
                changed = await member.lead()
            if member.opened:
                self._failed_foundings = 0
                if self.rejoin.own.may_bootstrap:
                    _bootstrap_marker(self.config).unlink(missing_ok=True)
                    self.rejoin.update(may_bootstrap=False)
            if isinstance(action := self.rejoin.step(monotonic(), time()), Stop):
                return action.why
            if not changed:
                await self._pause(_TICK_S if member.opened else _BUSY_TICK_S)
        return f"etcd exited with status {process.exit_status}; see {process.log}"

    async def _write_header(self, etcd: Etcd, founding: Found) -> None:
        await etcd.status()
        if stored := await etcd.get(codec.HEADER_KEY):
            self.rejoin.learn(codec.decode_header(stored).membership)
        membership = self.rejoin.own.membership
        header = codec.Header(CATALOG_FORMAT, founding.generation, membership, founding.voters_needed)
        request = rpc.PutRequest(key=codec.HEADER_KEY, value=codec.encode(header))
        await etcd.call(etcd.kv.Put, request, SLOW_CALL_S)

    def _tell(self) -> None:
        if self.rejoin.own != self._told:
            self._told = self.rejoin.own
            self.on_news()

    async def _pause(self, seconds: float) -> None:
        self._tell()
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self._wake.wait()
        self._wake.clear()
