"""A standing request outlasts the site that was asked, and so does its refusal."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

import pytest

from tests.support.simulation import absence_stories
from tests.support.simulation.absence_stories import Story, _heal, _two_tags
from tests.support.simulation.absences import QUIET_S, Absences
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.names import GUEST
from weightline.origin import layout
from weightline.records import commands
from weightline.records.reasons import WeightlineError
from weightline.records.starts import StartSpec
from weightline.records.versions import Damage

STORIES: dict[str, Story] = {}
Mishap = Callable[[Absences, bytes], Awaitable[None]]
"""It befalls `b`, and is given a backup from before the request."""


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str) -> None:
    absence_stories.tell(name, STORIES)


def _copy_disks(w: Absences, site: SimulatedSite) -> Callable[[], None]:
    """What it returns puts them back."""
    catalog = site.disks.snapshot()
    lists = {path: path.read_bytes() for path in site.folder.glob("*/lasting.json")}

    def put_back() -> None:
        site.disks.begin_with(catalog)
        for path, content in lists.items():
            path.write_bytes(content)
        for controller in site.controllers:
            controller.boot()

    return put_back


async def _ask(w: Absences, name: str, purge: bool) -> None:
    """The request stands, since `e` is away."""
    if purge:
        await w.retire(w.b, name)
    await w.away(w.e)
    await w.stays(name, "stands")


async def _refuse(w: Absences, name: str, purge: bool) -> Callable[[], None]:
    """`e` refuses, and then needs it no more. The asker dies as it hears that, and so tells nobody."""
    await w.e.add_machine()
    await asyncio.sleep(QUIET_S)
    await (w.e.command(commands.CreateStarts("k", StartSpec(name, 0), 1)) if purge else w.deploy(w.e, name))
    await _ask(w, name, purge)
    await asyncio.sleep(QUIET_S)
    put_back = _copy_disks(w, w.b)
    for controller in w.b.controllers:
        controller.core.proposals._release = lambda _: asyncio.sleep(0)
    for site in "acdg":
        w.fleet.cut(site)
    w.network.severed_sites = {pair for pair in w.network.severed_sites if set(pair) & set("acdg")}
    await w._until(lambda: not w.b.state.proposals[name].refusal and "no refusal")
    await asyncio.sleep(1)
    w.b.kill()
    await (w.e.command(commands.StopStarts(version=name)) if purge else w.undeploy(w.e, name))
    return put_back


async def _never_takes_effect(w: Absences, name: str, purge: bool) -> None:
    await _heal(w)
    await asyncio.sleep(4 * QUIET_S)
    assert w.has_files(name) and w.is_retired(name) == purge, "a refused call takes effect"
    assert not any(site.state.consents_by_version for site in w.fleet.sites.values())


async def _an_old_disk_revives_nothing(purge: bool, with_origin: bool, w: Absences) -> None:
    name, folder = await w.publish_one(), f"{layout.CATALOGS}/{w.b.leader.core.catalog.cluster}"
    put_back = await _refuse(w, name, purge)
    if with_origin:
        w.store.objects = {key: data for key, data in w.store.objects.items() if not key.startswith(folder)}
    put_back()
    await _never_takes_effect(w, name, purge)
    await w.remove(w.b, name)
    assert not w.has_files(name)


async def _a_removal_revives_nothing(purge: bool, w: Absences) -> None:
    await _refuse(w, name := await w.publish_one(), purge)
    await _heal(w)
    await _removed(w, b"")
    await _never_takes_effect(w, name, purge)


async def _restored(w: Absences, backup: bytes) -> None:
    w.b.lose_disks(w.b.controllers)
    await asyncio.sleep(1)
    await w.b.restore(backup)


async def _removed(w: Absences, _: bytes) -> None:
    w.b.kill()
    await w.fleet.remove("b", by="a")
    del w.fleet.sites["b"]


async def _it_still_stands(mishap: Mishap, purge: bool, w: Absences) -> None:
    backup, name = await w.b.back_up(), await w.publish_one(guests=[GUEST])
    await _ask(w, name, purge)
    await mishap(w, backup)
    await asyncio.sleep(3 * QUIET_S)
    assert w.has_files(name) and w.is_retired(name) == purge, "it goes without a site's word"
    for site in (w.c, w.g):
        await w.refuses(site, name)
    await _heal(w)
    is_done = (ruling := w.c.state.rulings.get(name)) and ruling.purged == purge
    assert is_done and not any(site.state.consents for site in w.fleet.sites.values()), "the request is lost"


async def _a_site_may_still_refuse(mishap: Mishap, w: Absences) -> None:
    backup, name = await w.b.back_up(), await w.publish_one(guests=[GUEST])
    await w.deploy(w.e, name)
    await _ask(w, name, purge=False)
    await mishap(w, backup)
    await asyncio.sleep(QUIET_S)
    await _heal(w)
    for site in w.fleet.sites.values():
        await w.deploy(site, name)


for _kind, _purge in {"retirement": False, "purge": True}.items():
    STORIES[f"an_old_disk_revives_no_refused_{_kind}"] = partial(_an_old_disk_revives_nothing, _purge, False)
    STORIES[f"an_old_disk_and_origin_revive_no_refused_{_kind}"] = partial(
        _an_old_disk_revives_nothing, _purge, True
    )
    STORIES[f"a_removal_revives_no_refused_{_kind}"] = partial(_a_removal_revives_nothing, _purge)
for _event, _mishap in {"restore": _restored, "removal": _removed}.items():
    STORIES[f"a_site_may_refuse_after_the_askers_{_event}"] = partial(_a_site_may_still_refuse, _mishap)
    for _kind, _purge in {"retirement": False, "purge": True}.items():
        STORIES[f"a_{_kind}_stands_after_the_askers_{_event}"] = partial(_it_still_stands, _mishap, _purge)


@story
async def an_old_disk_revives_no_refusal_that_only_the_origin_knows(w: Absences) -> None:
    """As when the refusal was that of a site of 0.9.0, which keeps no record of it."""
    name = await w.publish_one()
    put_back = await _refuse(w, name, purge=False)
    w.e.kill()
    put_back()
    for controller in w.b.controllers:
        await w._until(lambda c=controller: not (c.core and c.core.catalog.loaded) and "no catalog")
    await asyncio.sleep(QUIET_S)
    assert w.b.state.proposals[name].refusal


@story
async def a_request_that_follows_an_old_disk_is_not_taken_for_a_refused_one(w: Absences) -> None:
    await w.deploy(w.e, name := await w.publish_one())
    put_back = _copy_disks(w, w.b)
    await asyncio.sleep(10 * QUIET_S)
    with pytest.raises(WeightlineError, match="in site e"):
        await w.retire(w.b, name)
    w.b.kill()
    await w.undeploy(w.e, name)
    put_back()
    await asyncio.sleep(2 * QUIET_S)
    await w.retire(w.b, name)


@story
async def a_tag_that_a_site_has_found_damaged_since_its_consent_displaces_none(w: Absences) -> None:
    older, old, new = await w.publish_one(), *await _two_tags(w)
    await w.e.call(lambda api: api.core.names.make_known([new]))
    await w.away(w.d)
    await w.retain(w.a, 1)
    await asyncio.sleep(QUIET_S)
    w.fleet.cut("e", origin=False)
    await asyncio.sleep(QUIET_S)
    for controller in w.e.controllers:  # The others have yet to look at the file.
        controller.core.audit.examine = lambda *_, **__: asyncio.sleep(0)
    await w.e.submit(commands.RecordDamage(new, (), (Damage("weights", w.files[new]),)))
    await w.away(w.e, keeps_origin=True)
    await asyncio.sleep(2 * QUIET_S)
    assert w.e.state.versions[new].origin_broken
    assert w.has_files(old), "a rule takes the last sound tag"
    await w._until(lambda: w.has_files(older) and "the rule has stopped")


async def _leaves_the_older_tag(w: Absences, asker: SimulatedSite, is_cut: bool) -> None:
    """The rule's request and the operator's wait for the same site."""
    old, new = await _two_tags(w)
    await asker.call(lambda api: api.core.names.make_known([new]))
    await w.away(w.d)
    await w.retain(w.a, 1)
    await asyncio.sleep(QUIET_S)
    if is_cut:
        w.fleet.cut(asker.name, origin=False)
        await asyncio.sleep(QUIET_S)
    with pytest.raises(WeightlineError, match="stands"):
        await w.retire(asker, new)
    if is_cut:
        await w.away(asker, keeps_origin=True)
    await _heal(w)
    await asyncio.sleep(QUIET_S)
    assert w.is_retired(new) and w.has_files(old), "a rule takes the last tag that can be started"


STORIES["a_tag_that_is_being_retired_displaces_none"] = lambda w: _leaves_the_older_tag(w, w.e, False)
STORIES["a_tag_that_an_absent_site_is_retiring_displaces_none"] = lambda w: _leaves_the_older_tag(
    w, w.e, True
)
