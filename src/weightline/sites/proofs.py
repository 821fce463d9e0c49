"""Proofs that the origin has files, which trusted sites make for guests."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Sequence
from functools import partial
from hashlib import blake2b

from msgspec.structs import replace

from weightline.origin.evidence import Evidence, plain_examiner
from weightline.origin.examiner import Examiner
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.policy.sites.places import may_hold, unknown_version
from weightline.protocol.messages import Proving, ProvingTurn
from weightline.records.base import Data
from weightline.records.manifests import FileEntry
from weightline.records.names import version_of
from weightline.records.proofs import Turn
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Site
from weightline.records.versions import Damage, Version
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.names import SharedNames
from weightline.sites.peers import nearest_trusted
from weightline.sites.polled import Polled

ANSWER_S = 3.0


class ProofWanted(Data):
    copy: str
    afresh: str = ""
    """Names a read that is to begin now. Without one, the asker shares any that is under way."""
    only_look: bool = False


PROVE = Call("prove", ProofWanted, Turn, from_guests=True)


class Proofs:
    def __init__(
        self,
        sites: Sites,
        names: SharedNames,
        stores: Stores,
        look_into: Callable[[Collection[str]], Awaitable[object]],
    ) -> None:
        self._sites = sites
        self._home = sites.home
        self._names = names
        self._look_into = look_into
        self._evidence = Evidence(stores, self._examiner_of)
        self._read_bytes = 0
        self._proving = Polled()
        self._reading = defaultdict[str, asyncio.Lock](asyncio.Lock)
        sites.serve(PROVE, self._prove_for_guest)

    async def answer(self, machine: str, asked: Proving, send: Callable[[ProvingTurn], None]) -> None:
        try:
            wanted = ProofWanted(asked.version, only_look=asked.only_look)
            send(ProvingTurn(asked.id, await self._ask_for_guest(wanted) if self._names.is_guest else Turn()))
        except WeightlineError as error:
            send(ProvingTurn(asked.id, problem=str(error)))

    async def _ask_for_guest(self, wanted: ProofWanted) -> Turn:
        """Has a site that may hold the files prove them. All guests ask the same one first."""
        known, held = self._home.known, self._home.catalog.state.holdable(wanted.copy)
        able = [name for name in self._reachable() if held and may_hold(known[name], held.terms)]
        problem = "none that may hold it can be reached"
        for prover in sorted(able, key=lambda site: blake2b(f"{site} {wanted.copy}".encode()).digest()):
            try:
                return await self._sites.ask(prover, PROVE, wanted, ANSWER_S)
            except WeightlineError as error:
                problem = str(error)
        raise WeightlineError(
            Code.ORIGIN_UNAVAILABLE, f"a trusted site must read it for this guest: {problem}"
        )

    async def damage_for_guest(self, version: Version) -> list[Damage]:
        afresh = self._home.rng.randbytes(8).hex()
        while (turn := await self._ask_for_guest(ProofWanted(version.name, afresh))).wait:
            pass
        paths = {file.sha256: file.path for file in version.manifest.files}
        return [Damage(paths[each], each, marked=True) for each in turn.lost if each in paths]

    def _examiner_of(self, store: Origin) -> Examiner:
        examiner = plain_examiner(store)
        examiner.on_read = self._count
        return examiner

    async def _count(self, read_bytes: int) -> None:
        self._read_bytes += read_bytes

    def _reachable(self) -> list[str]:
        return list(filter(self._sites.is_reachable, nearest_trusted(self._sites)))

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
        prove = partial(self._prove, held.manifest.files, wanted.only_look)
        turn = await self._proving.answer(f"{name} {wanted.only_look}", prove)
        return replace(turn, progress=turn.progress + self._read_bytes) if turn.wait else turn

    async def _read_anew(self, guest: str, files: Sequence[FileEntry], _: Callable[[int], None]) -> Turn:
        """One at a time for each guest."""
        hashes = {file.sha256 for file in files}
        async with self._reading[guest]:
            if await self._look_into(hashes):
                raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "some of its files could not be read")
        damage = (each for version in self._home.catalog.state.versions.values() for each in version.damage)
        return Turn(lost=tuple(sorted(hashes.intersection(each.sha256 for each in damage))))

    async def _prove(self, files: Sequence[FileEntry], only_look: bool, _: Callable[[int], None]) -> Turn:
        damage = await (self._evidence.look if only_look else self._evidence.damage_in)(files)
        await self._look_into(lost := tuple(each.sha256 for each in damage))
        return Turn(lost=lost) if lost else Turn(counts_s=0.0)
