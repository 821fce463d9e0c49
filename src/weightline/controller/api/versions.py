"""Calls about versions and their copies."""

import asyncio
import heapq
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import Annotated

from aiohttp import web
from msgspec import UNSET, Meta
from msgspec.structs import replace

from weightline.common.waiting import within
from weightline.controller import purging
from weightline.controller.api.context import Api
from weightline.controller.api.filters import with_notice
from weightline.controller.api.newest_tags import newest_tag
from weightline.controller.api.paging import PageQuery
from weightline.controller.api.refusals import final_under, use_up
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.saving import (
    check_stated_terms,
    finish_save,
    save_again,
    save_new,
    take_key,
    terms_of,
)
from weightline.controller.api.version_lists import page_of_versions
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.controller.leader.audit import SAVE_WAITS_S
from weightline.controller.neighbours import await_witnesses
from weightline.origin.every_store import ask_each, name_of
from weightline.origin.mirroring import files_of, sound_copies
from weightline.origin.store import name_taken, require_same_terms
from weightline.policy.sites.places import not_allowed
from weightline.protocol.messages import VerifyCopies
from weightline.records import views
from weightline.records.commands import WarmVersion
from weightline.records.headers import TERMS_HEADER
from weightline.records.machines import Machine
from weightline.records.manifests import check_files, check_folders
from weightline.records.mirrors import Stored
from weightline.records.names import copy_name, shown
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import StartSpec
from weightline.records.views import CopyView, Page, VersionView

VERIFY_AT_ONCE = 500

_VERSION = "/v1/versions/{version:[^:]*:[^/]*|[^:]+}"
"""A name may have slashes, but only before its tag."""

routes = Routes()


class VersionsQuery(PageQuery):
    files: Annotated[bool, Meta(description="Whether to list each version's files.")] = True
    used_here: Annotated[bool, Meta(description="Whether to list only those that this site has used.")] = (
        False
    )


class CopiesQuery(PageQuery):
    version: str | None = None
    machine: str | None = None


@routes("GET /v1/versions", "read", Lane.LIST)
async def list_versions(api: Api, query: VersionsQuery, viewer: Viewer = WHOLE_FLEET) -> Page[VersionView]:
    """List the versions of all sites by name. A page with very many files has fewer items than `limit`."""
    after = query.after
    await api.catch_up()
    api.require_all_versions()
    return await page_of_versions(api, after, query.limit, query.files, query.used_here, viewer)


@routes(f"POST {_VERSION}/warm", "start", Lane.WRITE)
async def warm_version(api: Api, version: str, body: views.WarmBody, key: str | None) -> VersionView:
    """Fetch copies ahead of any start. With `keep`, that many stay on disk while idle.

    With `labels`, only machines that carry them get a copy or count.
    """
    if labels := dict(sorted((body.labels or {}).items())):
        StartSpec(version, labels=labels).check()
    await api.core.submit(WarmVersion(version, body.copies, body.keep, labels=labels), key)
    if body.keep:
        await api.core.recovery.try_to_secure()
    return api.render.version(api.version(version))


class ForceQuery(views.Body):
    force: bool = False


@routes(f"POST {_VERSION}/retire", "admin", Lane.WRITE)
async def retire_version(api: Api, version: str, query: ForceQuery, key: str | None) -> VersionView:
    """Refuse new starts of a version, in every site. Running ones stay.

    Unless `force` is set, it is refused while a deployment needs the version to replace replicas. While a
    site is away it answers 503, and takes effect by itself once that site has consented.
    """
    final = partial(final_under, api, key, "retire", version, query)
    unheard = await purging.retire(api.core, version, query.force, key, final)
    return replace(api.render.version(await api.whole_version(version)), unheard=unheard or UNSET)


@routes(f"POST {_VERSION}/purge", "admin", Lane.LONG)
async def purge_version(api: Api, version: str, query: ForceQuery, key: str | None) -> views.Purged:
    """Delete from the origin those files of a retired version that no other version uses.

    Unless `force` is set, every site must consent, as to a retirement, and the files stay while a cluster
    outside the fleet has the version.
    """
    api.require_all_versions()
    final = partial(final_under, api, key, "purge", version, query)
    return await purging.purge(api.core, version, query.force, key, final)


class LatestQuery(views.Body):
    latest: bool = False
    """Whether the URL has a NAME with no tag, and means its newest tag that is not retired."""


@routes(f"GET {_VERSION}", "read", Lane.READ, also=("publish",))
async def get_version(api: Api, version: str, query: LatestQuery, request: web.Request) -> VersionView:
    """Read a version's manifest."""
    await api.catch_up()
    if query.latest:
        version = await newest_tag(api, version)
    if views.PUBLISHING_HEADER in request.headers:
        api.core.recovery.refuse_in_drill("save a version")
        api.core.names.refuse_in_guest("save a version")
    if not await finish_save(api, version) and TERMS_HEADER in request.headers:
        api.core.names.note_free(version)
        check_stated_terms(api, request.headers[TERMS_HEADER])
    saved = await api.whole_version(version)
    if views.PUBLISHING_HEADER in request.headers:
        await api.core.names.announce_again(saved)
    return api.render.version(saved)


@routes(f"PUT {_VERSION}", "admin", Lane.LONG, also=("publish",))
async def save_version(
    api: Api, version: str, body: views.VersionBody, key: str | None, viewer: Viewer = WHOLE_FLEET
) -> VersionView:
    """Commit the manifest of files that are already at the origin. A name never takes other bytes."""
    files = sorted((file.path, file.bytes, file.sha256) for file in body.files)
    check_files(version, files)
    check_folders([path for path, _, _ in files], body.folders)
    if body.version not in (None, version):
        raise WeightlineError(
            Code.BAD_REQUEST, f"the URL names {version}, the body {shown(body.version or '')}"
        )
    await api.catch_up()
    api.core.recovery.refuse_in_drill("save a version")
    api.core.names.refuse_in_guest("save a version")
    await api.core.names.make_known_to_save(version)
    terms = await terms_of(api, body)
    saved = await api.whole_version(version) if version in api.state.versions else None
    if not saved:
        api.require_all_versions()
    elif key:
        await take_key(api, version, key)
    if saved and files != sorted((file.path, file.bytes, file.sha256) for file in saved.manifest.files):
        raise name_taken(version)
    if saved:
        require_same_terms(version, saved.terms, terms)
        await api.core.names.announce_again(saved)
    if body.bytes not in (None, total := sum(size for _, size, _ in files)):
        raise WeightlineError(Code.BAD_REQUEST, f"`bytes` is {body.bytes}, but the files add up to {total}")
    if saved and not (saved.purged or saved.origin_broken or saved.barred):
        # This publish may be mending a loss that nobody has noticed, and that took the version's hold too.
        with suppress(TimeoutError):
            await within(api.core.audit.mend_record(saved), SAVE_WAITS_S)
    if saved and (saved.purged or not saved.origin_broken):
        await save_again(api, saved, key)
        return api.render.version(saved)
    await api.core.audit.settle({sha256 for _, _, sha256 in files})
    if saved:
        await api.core.origin.complete_manifest(version, files, body.folders)
        await api.core.audit.examine(version)
        await save_again(api, saved, key)
    else:
        is_first = not api.state.versions
        try:
            with api.core.promotion.one_origin():
                await save_new(api, version, files, body, terms, key, viewer.team)
        except WeightlineError as error:
            # A file is missing. Once it has been uploaded, a late copy of this call must not be saved.
            if key and error.reason.code is Code.CONFLICT:
                try:
                    await use_up(api, key)
                except WeightlineError as other:
                    raise WeightlineError(
                        other.reason.code, f"{error}; {other}", other.reason.cause
                    ) from None
            raise
        if is_first:
            await await_witnesses(api.core)
    await api.core.upkeep.after_save(version)
    return api.render.version(await api.whole_version(version))


@routes("GET /v1/copies", "read", Lane.LIST)
async def list_copies(api: Api, query: CopiesQuery, viewer: Viewer = WHOLE_FLEET) -> Page[CopyView]:
    """List verified copies by machine, then version. Dead machines have none."""
    last_machine, _, last_version = query.after.partition(" ")
    await api.catch_up()
    machines: Iterable[str]
    if query.machine is not None:
        machines = [query.machine] if query.machine >= last_machine else []
    elif query.version is not None:
        holders = api.state.holding_any(query.version).keys() | api.state.unsynced_on.keys()
        machines = _in_order(name for name in holders if name >= last_machine)
    else:
        machines = chain([last_machine], api.names.after(Machine, last_machine))
    copies = (
        copy if copy and viewer.may_use(copy.version) else None
        for name in machines
        for copy in chain(
            api.render.copies(name, query.version, last_version if name == last_machine else ""), [None]
        )
    )
    page = await api.pacer.page(
        copies, query.limit, lambda copy: f"{copy.machine} {copy_name(copy.version, copy.part)}"
    )
    if viewer.team:
        own = {start.replica_id for start in api.state.starts.values() if viewer.has(start)}
        items = [replace(copy, pins=tuple(id for id in copy.pins if id in own)) for copy in page.items]
        page = replace(page, items=items)
    return with_notice(api, page, version=query.version, machine=query.machine)


@routes("POST /v1/verifications", "admin", Lane.LONG)
async def verify_copies(api: Api, body: views.VerifyBody) -> Page[views.Verified]:
    """Have machines re-read their copies and repair what is damaged, and check the stores' files too."""
    await api.catch_up()
    if body.version is not None:
        await api.core.names.make_known([body.version])
        if (version := api.version(body.version)).barred:
            raise WeightlineError.of(not_allowed(version.name, version.terms))
    machines = {api.machine(name).name for name in body.machines} or {
        name for name in api.state.with_files_of(body.version) if not api.machine(name).dead
    }
    slots = asyncio.Semaphore(VERIFY_AT_ONCE)

    async def verify(machine: str) -> views.Verified:
        try:
            async with slots:
                answer = await api.core.ask(machine, VerifyCopies(body.version))
        except WeightlineError as error:
            return views.Verified(machine, (), (), error.reason)
        return views.Verified(machine, answer.checked, answer.damaged, answer.refusal)

    results, origin, mirrors = await asyncio.gather(
        asyncio.gather(*map(verify, sorted(machines))),
        _verify_origin(api, body),
        _verify_mirrors(api, body.version),
    )
    notice = " ".join(each for each in (origin.notice, mirrors.notice) if each)
    return Page([*results, *origin.items, *mirrors.items], notice=notice or UNSET)


async def _verify_mirrors(api: Api, name: str | None) -> Page[views.Verified]:
    """Hashes the version in each mirror, from this site. Only one that is unread or damaged is an item."""
    upkeep = api.core.upkeep
    if not (name and api.core.stores.mirrors) or upkeep.is_purged(name):
        return Page([])
    claim, known = await upkeep.claim_of(name), api.state.stored.get(name) or Stored(name)
    files, unmarked = files_of(claim), {*known.unmarked}
    read = partial(sound_copies, files=files, read={file.sha256 for file in files}, unmarked=unmarked)
    sound, failures = await ask_each(upkeep.stores_for(claim)[1:], read)
    items, notices, outlook = [], [], "which is being filled"
    try:
        await upkeep.look(name, unmarked=unmarked)
    except WeightlineError as error:
        outlook = f"which cannot be filled just now: {error}"
    for store in (store for store, copies in sound.items() if len(copies) < len(files)):
        notices.append(f"Some of {name} is missing or damaged in {name_of(store)}, {outlook}.")
        if store.id in known.whole_in:
            items.append(views.Verified(f"({name_of(store)})", (name,), (name,), None))
    for store, failure in failures.items():
        reason = Reason(failure.reason.code, f"{name_of(store)} was not checked: {failure}")
        items.append(views.Verified(f"({name_of(store)})", (), (), reason))
    return Page(items, notice=" ".join(notices) or UNSET)


async def _verify_origin(api: Api, body: views.VerifyBody) -> Page[views.Verified]:
    """Checks the versions at the origin.

    The result has one item if something is wrong there, and otherwise none.
    """
    try:
        findings, trouble, unread = await api.core.audit.verify(body.version, body.machines)
    except WeightlineError as error:
        reason = Reason(error.reason.code, f"the origin was not checked: {error}")
        return Page([views.Verified(views.ORIGIN, (), (), reason)])
    notice = (
        f"Of {unread} versions, only the sizes were checked at the origin; "
        "`weightline verify NAME:TAG` reads all of one."
    )
    items = []
    if damaged := tuple(sorted(name for name, damage in findings.items() if damage)):
        message = api.core.audit.describe(damaged[0], findings[damaged[0]])
        unchecked = f"; other versions were not checked: {trouble}" if trouble else ""
        reason = Reason(Code.ORIGIN_CHANGED, message + unchecked)
        items.append(views.Verified(views.ORIGIN, tuple(sorted(findings)), damaged, reason))
    return Page(items, notice=notice if unread else UNSET)


def _in_order(names: Iterable[str]) -> Iterator[str]:
    """Sorts only as far as it is read."""
    heap = list(names)
    heapq.heapify(heap)
    while heap:
        yield heapq.heappop(heap)
