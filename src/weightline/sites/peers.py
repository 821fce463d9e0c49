"""Asking several trusted sites the same question."""

import asyncio
from collections.abc import Iterable
from typing import TypeVar

from weightline.records.reasons import WeightlineError
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites

Q = TypeVar("Q")
R = TypeVar("R")


def shares_names(sites: Sites) -> bool:
    """Whether this cluster has, or has had, other sites. A removed site and a drill are on their own."""
    me = sites.me
    return bool(me and not me.removed and len(sites.home.known) > 1 and not sites.home.is_drill())


def nearest_trusted(sites: Sites) -> list[str]:
    """All the other trusted sites, with those last that cannot be reached just now."""
    trips = {name: sites.round_trip_s(name) for name, site in sites.others().items() if not site.guest}
    return sorted(trips, key=lambda name: (trips[name] is None, trips[name] or 0.0, name))


async def ask_any(sites: Sites, call: Call[Q, R], message: Q) -> R | None:
    """The answer of the nearest trusted site that gives one. None if this cluster is in no fleet."""
    failures = []
    for peer in nearest_trusted(sites) if shares_names(sites) else ():
        try:
            return await sites.ask(peer, call, message)
        except WeightlineError as error:
            failures.append(error)
    if failures:
        raise min(failures, key=lambda error: error.reason.cause == "upgrade_unfinished")
    return None


async def ask_each(
    sites: Sites, names: Iterable[str], call: Call[Q, R], message: Q, timeout_s: float
) -> tuple[dict[str, R], dict[str, WeightlineError]]:
    """The answers, and the failures."""
    answers: dict[str, R] = {}
    failures: dict[str, WeightlineError] = {}

    async def ask(name: str) -> None:
        try:
            answers[name] = await sites.ask(name, call, message, timeout_s)
        except WeightlineError as error:
            failures[name] = error

    await asyncio.gather(*map(ask, names))
    return answers, failures


def listed(names: Iterable[str]) -> str:
    first, *more = sorted(names)
    return f"site{'s' * bool(more)} {', '.join([first, *more[:9]])}{' and others' * (len(more) > 9)}"
