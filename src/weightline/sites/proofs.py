"""Proofs that the origin has files: machines take turns at them, and trusted sites make them for guests."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from weightline.origin.examiner import Examiner
from weightline.origin.proof import Prover
from weightline.origin.turns import SharedProof
from weightline.policy.sites.places import may_hold, unknown_version
from weightline.policy.sites.proofs import Turns, umpire_of
from weightline.protocol.messages import Proving, ProvingTurn
from weightline.records.base import Data
from weightline.records.manifests import FileEntry
from weightline.records.names import version_of
from weightline.records.proofs import Attempt, Turn
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Site
from weightline.records.versions import Damage, Version
from weightline.sites.calls import NAMELESS, Call
from weightline.sites.fleet import Sites
from weightline.sites.names import SharedNames
from weightline.sites.peers import nearest_trusted
from weightline.sites.polled import HOLD_S, Polled

POLL_S = 0.05
ANSWER_S = 3.0


class TurnWanted(Data):
    reader: str
    attempt: Attempt


class ProofWanted(Data):
    copy: str
    afresh: str = ""
    """Names a read that is to begin now. Without one, an earlier read may count."""


TAKE_TURN = Call("take_turn", TurnWanted, Turn)
PROVE = Call("prove", ProofWanted, Turn, from_guests=True)


class Proofs:
    def __init__(
        self,
        sites: Sites,
        names: SharedNames,
        examiner: Examiner,
        look_into: Callable[[Collection[str]], Awaitable[object]],
    ) -> None:
        self._sites = sites
        self._home = sites.home
        self._names = names
        self._look_into = look_into
        self._prover = Prover(examiner)
        self._read_bytes = 0
        examiner.on_read = self._count
        self._turns = Turns()
        self._proving = Polled()
        self._reading = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._telling: set[asyncio.Task[Turn]] = set()
        sites.serve(TAKE_TURN, self._give_turn)
        sites.serve(PROVE, self._prove_for_guest)

    async def answer(self, machine: str, asked: Proving, send: Callable[[ProvingTurn], None]) -> None:
        try:
            if self._names.is_guest:
                send(ProvingTurn(asked.id, await self._ask_for_guest(asked.version)))
            else:
                send(ProvingTurn(asked.id, await self._take_turn(machine, asked.attempt)))
        except WeightlineError as error:
            send(ProvingTurn(asked.id, problem=str(error)))

    async def _take_turn(self, reader: str, attempt: Attempt) -> Turn:
        """Whoever gets no answer reads for itself."""
        me, wanted = self._sites.me or NAMELESS, TurnWanted(reader, attempt)
        if (umpire := umpire_of(attempt.files, [me.name, *self._reachable()])) is not None:
            with suppress(WeightlineError):
                return await self._sites.ask(umpire, TAKE_TURN, wanted, ANSWER_S)
        return Turn()

    async def _ask_for_guest(self, copy: str, afresh: str = "") -> Turn:
        """Has a site that may hold the files prove them. The turn is never the guest's own."""
        known, held = self._home.known, self._home.catalog.state.holdable(copy)
        able = [name for name in self._reachable() if held and may_hold(known[name], held.terms)]
        problem = "none that may hold it can be reached"
        while prover := umpire_of(copy, able):
            try:
                return await self._sites.ask(prover, PROVE, ProofWanted(copy, afresh), ANSWER_S)
            except WeightlineError as error:
                problem = str(error)
                able.remove(prover)
        raise WeightlineError(
            Code.ORIGIN_UNAVAILABLE, f"a trusted site must read it for this guest: {problem}"
        )

    async def damage_for_guest(self, version: Version) -> list[Damage]:
        afresh = self._home.rng.randbytes(8).hex()
        while (turn := await self._ask_for_guest(version.name, afresh)).wait:
            pass
        paths = {file.sha256: file.path for file in version.manifest.files}
        return [Damage(paths[each], each, marked=True) for each in turn.lost if each in paths]

    async def _count(self, read_bytes: int) -> None:
        self._read_bytes += read_bytes

    def _reachable(self) -> list[str]:
        return list(filter(self._sites.is_reachable, nearest_trusted(self._sites)))

    async def _give_turn(self, sender: Site, wanted: TurnWanted) -> Turn:
        now, attempt = self._home.monotonic, wanted.attempt
        asked_at, reader = now(), f"{sender.name} {wanted.reader}"
        while (turn := self._turns.answer(reader, attempt, now())).wait and now() < asked_at + HOLD_S:
            await asyncio.sleep(POLL_S)
            attempt = replace(attempt, waited_s=wanted.attempt.waited_s + now() - asked_at)
        return turn

    async def _prove_for_guest(self, sender: Site, wanted: ProofWanted) -> Turn:
        name = wanted.copy
        await self._names.make_known([version_of(name)])
        held = self._home.catalog.state.holdable(name)
        if not (held and may_hold(sender, held.terms) and may_hold(self._sites.me, held.terms)):
            raise WeightlineError.of(unknown_version(version_of(name), sender))
        if held.purged:
            return Turn(counts_s=0.0)
        if held.damage:
            return Turn(lost=tuple(each.sha256 for each in held.damage))
        if wanted.afresh:
            read = partial(self._read_anew, sender.name, held.manifest.files)
            return await self._proving.answer(f"{name} {sender.name} {wanted.afresh}", read)
        turn = await self._proving.answer(name, partial(self._prove, held.manifest.files))
        return replace(turn, progress=turn.progress + self._read_bytes) if turn.wait else turn

    async def _read_anew(self, guest: str, files: Sequence[FileEntry], _: Callable[[int], None]) -> Turn:
        """One at a time for each guest."""
        hashes = {file.sha256 for file in files}
        async with self._reading[guest]:
            if await self._look_into(hashes):
                raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "some of its files could not be read")
        damage = (each for version in self._home.catalog.state.versions.values() for each in version.damage)
        return Turn(lost=tuple(sorted(hashes.intersection(each.sha256 for each in damage))))

    async def _prove(self, files: Sequence[FileEntry], on_waiting: Callable[[int], None]) -> Turn:
        prover, ask = self._prover, partial(self._take_turn, self._home.config.name)

        async def lost_among(read: bool) -> tuple[str, ...]:
            damage = await (prover.damage_in(files, ahead=True) if read else prover.look(files))
            return tuple(each.sha256 for each in damage)

        def tell(attempt: Attempt) -> None:
            self._telling.add(task := asyncio.create_task(ask(attempt)))
            task.add_done_callback(self._telling.discard)

        counts_s, progress = partial(prover.counts_for_s, files), lambda: self._read_bytes
        turn = await SharedProof(files, ask, tell, lost_among, counts_s, progress, on_waiting).run()
        await self._look_into(turn.lost)
        return turn
