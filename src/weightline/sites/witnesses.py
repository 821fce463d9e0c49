"""Asking the other sites whether they remember a name that their catalogs and the origin have lost."""

from collections.abc import Awaitable, Callable

from weightline.records.base import Data
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.peers import ask_each, nearest_trusted

ANSWER_S = 3.5


class Offer(Data):
    version: str
    identities: dict[str, str]
    """Of the whole version, and of each of its parts."""


class Testimony(Data):
    objection: Reason | None = None


WITNESS = Call("witness_name", Offer, Testimony)


class Witnesses:
    def __init__(
        self,
        sites: Sites,
        were_others: Callable[[str, Callable[[], dict[str, str]]], Awaitable[bool]],
        was_retired: Callable[[str], bool],
    ) -> None:
        self._sites = sites
        self._were_others = were_others
        self._was_retired = was_retired
        sites.serve(WITNESS, lambda _, offer: self._testify(offer))

    async def objection_to(self, offer: Offer) -> Reason | None:
        """Call it before the claim. It passes over sites that do not answer, since the vote comes later."""
        peers = filter(self._sites.is_reachable, nearest_trusted(self._sites))
        answers, _ = await ask_each(self._sites, peers, WITNESS, offer, ANSWER_S)
        return next((each.objection for each in answers.values() if each.objection), None)

    async def _testify(self, offer: Offer) -> Testimony:
        name = offer.version
        if self._was_retired(name) and name not in self._sites.home.catalog.state.versions:
            return Testimony(
                Reason(Code.VERSION_RETIRED, f"{name} has been retired; publish under a new tag")
            )
        try:
            if not await self._were_others(name, lambda: offer.identities):
                return Testimony()
        except WeightlineError as error:
            return Testimony(error.reason)
        message = f"{name} has been saved with other bytes, and never changes; choose a new tag"
        return Testimony(Reason(Code.VERSION_CONFLICT, message))
