"""Machines evict, drain and are forgotten only once their bytes are confirmed to be elsewhere."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.clusters.local import eventually, publish, run_replicas, weightline
from tests.support.origin.audits import WEIGHTS, Fleet, rot
from tests.support.origin.purges import vouch_for_index
from tests.support.origin.stand_in import write_folder
from tests.support.transfer.rig import until
from weightline.controller.sessions.other_versions import OtherVersions
from weightline.origin.layout import purged_key
from weightline.origin.stores import Stores
from weightline.policy.scheduler import machines
from weightline.protocol.messages import GivingUp, Needed, Vouched
from weightline.records.catalog import Deletion
from weightline.records.commands import ForgetMachines, SetDuty
from weightline.records.custody import Custodian, Custody
from weightline.records.machines import Duty, Enrolment, Errands, Inventory
from weightline.records.names import delta_name
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Site
from weightline.records.versions import Archived, Damage, PurgedManifest, Version


@pytest.fixture
async def fleet(origin, tmp_path, monkeypatch):
    monkeypatch.setattr("weightline.controller.departures.WAIT_S", 60.0)
    monkeypatch.setattr("weightline.controller.sessions.holders.PATIENCE_S", 0.2)
    fleet = Fleet(origin.writer(), tmp_path)
    await fleet.publish("m:1", w=WEIGHTS)
    return fleet


@pytest.mark.parametrize("condition", ["silent", "hung", "damaged", "draining"])
async def test_only_a_sound_holder_that_answers_and_stays_makes_up_for_rot(origin, fleet, condition):
    fleet.add("m0", "m:1")
    fleet.add("m1", "m:1", condition=condition)
    rot(origin.holding(WEIGHTS))
    assert (await fleet.refusal("m0")).code is Code.CONFLICT and fleet.damaged("m:1") == ["w"]
    fleet.add("m1", "m:1")
    assert await fleet.departures.confirm(["m0"], fleet.drain) == ("m1",)


@pytest.mark.parametrize("since", ["has fallen silent", "has lost the copy"])
async def test_a_word_that_comes_late_counts_only_if_its_holder_still_does(fleet, since):
    fleet.add("m1", "m:1")
    held, condition = (["m:1"], "silent") if "silent" in since else ([], "sound")
    fleet.catalog.barrier.side_effect = lambda: fleet.add("m1", *held, condition=condition)
    assert await fleet.holders.find(fleet.cache.version("m:1"), ["m0"], asker="m0") is None


async def test_a_look_that_is_unfinished_or_fails_has_not_passed(fleet, monkeypatch):
    fleet.add("m0", remains=("m:1",))
    monkeypatch.setattr("weightline.controller.departures.WAIT_S", 0.01)
    answer = asyncio.get_running_loop().create_future()
    with monkeypatch.context() as slow:
        slow.setattr(fleet.examiner, "damage_in", lambda *_, **__: answer)
        unfinished = await fleet.refusal("m0")
        # A client takes a conflict for final, and so sets no other controller to reading.
        assert (unfinished.code, unfinished.cause) == (Code.CONFLICT, "last_copy_unchecked")
        monkeypatch.setattr("weightline.controller.departures.WAIT_S", 60.0)
        answer.set_exception(WeightlineError(Code.ORIGIN_UNAVAILABLE, "it answered 403"))
        assert "403" in (await fleet.refusal("m0")).message
    assert await fleet.departures.confirm(["m0"]) == ()


async def test_nobody_relies_on_a_machine_that_is_forgotten_on_the_strength_of_another(fleet):
    fleet.add("m0", "m:1")
    fleet.add("m1", "m:1")
    assert "drain m0 first" in (await fleet.refusal("m0")).message
    forgetting = ForgetMachines(("m0",), await fleet.departures.confirm(["m0"], fleet.drain))
    assert await fleet.holders.find(fleet.cache.version("m:1"), ["m1"], asker="m1") is None
    await fleet.drain(("m1",))
    with pytest.raises(WeightlineError, match="m1 was to keep"):
        machines.forget(fleet.cache, forgetting)


async def test_of_a_purged_or_unknown_version_only_the_files_that_others_have_are_needed(fleet):
    old = await fleet.publish("old:1", w=WEIGHTS, c=b"its own")
    fleet.cache.write(replace(old, retired=True, purged=True))

    async def answers(version: str) -> list:
        sent = []
        hashes = tuple(file.sha256 for file in old.manifest.files)
        await fleet.holders.answer("m0", GivingUp(1, version, hashes), sent.append)
        return sent

    expected = [Needed(1, fleet.cache.version("m:1").manifest.files), Vouched(1, None)]
    assert await answers("old:1") == await answers("foreign:1") == expected
    fleet.catalog.recovering = True
    assert await answers("later:1") == [Vouched(1, None)]
    fleet.add("m0", "later:1")
    assert "restored catalog" in (await fleet.refusal("m0")).message


@pytest.mark.parametrize("covered", [False, True])
async def test_nor_are_those_that_a_custodian_of_the_other_version_keeps(fleet, covered):
    old = await fleet.publish("old:1", w=WEIGHTS, c=b"its own")
    fleet.cache.write(old := replace(old, retired=True, purged=True))
    fleet.add("m1", "m:1")
    fleet.cache.write(Custody("m:1", 1, (Custodian("m1", sound=True),), covered))
    own, shared = old.manifest.files
    asking = (fleet.holders.needed_among({file.sha256}, old) for file in (own, shared))
    assert await asyncio.gather(*asking) == [(), () if covered else (shared,)]


@pytest.mark.parametrize(("condition", "cause"), [("sound", "last_copy_unchecked"), ("silent", "last_copy")])
async def test_a_list_from_before_a_restore_does_not_let_a_machine_go(fleet, condition, cause):
    fleet.add("m0", condition=condition)
    fleet.cache.write(Inventory("m0", 1, 0, (), "", partial=True))
    reason = await fleet.refusal("m0")
    assert reason.cause == cause and "has not listed its store" in reason.message


async def test_a_machine_that_enrolled_after_the_backup_is_not_forgotten_unheard(fleet):
    fleet.cache.write(Enrolment("later", None, released_key="key", unheard=True))
    await fleet.refusal("later")


@pytest.mark.parametrize("condition", ["unlisted", "silent", "sound"])
async def test_nor_is_one_that_was_dead_in_the_backup_until_it_is_given_up_anew(fleet, condition):
    fleet.cache.write(Enrolment("m0", "key", unheard=True))
    if condition != "unlisted":
        fleet.add("m0", condition=condition)
        assert await fleet.departures.confirm(["m0"]) == ()
        fleet.cache.write(replace(fleet.cache.state.machines["m0"], dead=True))
    reason = await fleet.refusal("m0")
    assert reason.cause == ("last_copy_unchecked" if condition == "sound" else "last_copy")
    assert "declare-dead m0" in reason.message
    machines.stop_awaiting(fleet.cache, "m0")
    assert await fleet.departures.confirm(["m0"]) == ()


async def test_a_version_that_only_the_origin_remembers_is_checked_like_any_other(origin, fleet):
    """As in a new cluster before its restore."""
    manifest, sent = fleet.cache.state.versions.pop("m:1").manifest, []
    fleet.add("m0", "m:1", "foreign:1")
    await fleet.holders.answer("m0", GivingUp(1, "m:1", (manifest.files[0].sha256,)), sent.append)
    assert sent == [Needed(1, manifest.files), Vouched(1, None)]
    assert await fleet.departures.confirm(["m0"]) == ()
    origin.holding(WEIGHTS).unlink()
    assert "the last copy of m:1" in (await fleet.refusal("m0")).message
    (record,) = origin.objects("versions")
    sound = record.read_bytes()
    record.write_bytes(sound[:-5])
    assert "cannot read the origin's record" in (await fleet.refusal("m0")).message
    record.write_bytes(sound)
    await fleet.origin.bucket.put(purged_key("m:1"), b"")
    assert await fleet.departures.confirm(["m0"]) == ()


async def test_before_a_restore_a_purged_versions_copy_counts_for_the_files_that_others_have(origin, fleet):
    old = await fleet.publish("old:1", w=WEIGHTS, c=b"its own")
    await fleet.origin.bucket.put(purged_key("old:1"), b"")
    origin.holding(b"its own").unlink()
    shared = fleet.cache.version("m:1").manifest.files
    fleet.cache.state.versions.clear()
    fleet.add("m0", "old:1")
    for hashes in (None, tuple(file.sha256 for file in old.manifest.files)):
        sent = []
        await fleet.holders.answer("m0", GivingUp(1, "old:1", hashes), sent.append)
        assert sent == [Needed(1, shared), Vouched(1, None)]
    assert await fleet.departures.confirm(["m0"]) == ()
    origin.holding(WEIGHTS).unlink()
    assert "the last copy of old:1" in (await fleet.refusal("m0")).message
    fleet.origin.claims_beyond = AsyncMock(side_effect=WeightlineError(Code.ORIGIN_UNAVAILABLE, "it is away"))
    assert (await fleet.refusal("m0")).cause == "last_copy"
    sent = []
    await fleet.holders.answer("m0", GivingUp(1, "old:1", None), sent.append)
    assert sent == [Vouched(1, None)]


async def test_before_a_restore_that_holds_for_a_version_that_the_new_cluster_purged_too(origin, fleet):
    own = await fleet.publish("own:1", w=WEIGHTS)
    fleet.cache.write(replace(own, retired=True, purged=True))
    del fleet.cache.state.versions["m:1"]
    fleet.add("m0", "own:1")
    origin.holding(WEIGHTS).unlink()
    await fleet.refusal("m0")


async def test_any_list_of_this_catalog_lets_a_purged_copy_go_without_the_origin(fleet, tmp_path):
    async def purge(name: str, content: bytes) -> None:
        version = replace(await fleet.publish(name, w=content), retired=True, purged=True)
        fleet.cache.write(version)
        others.catalog_changed([(None, version)])

    async def answer(name: str) -> object:
        sent = []
        await fleet.holders.answer("m0", GivingUp(1, name, None), sent.append)
        return sent[0]

    others, shared = fleet.holders.other_versions, fleet.cache.state.versions.pop("m:1").manifest.files
    await purge("shares:1", WEIGHTS)
    await purge("alone:1", b"its own")
    running = asyncio.create_task(others.run(tmp_path / "note"))
    await until(lambda: others._latest.cluster)
    fleet.origin.claims_beyond = AsyncMock(side_effect=WeightlineError(Code.ORIGIN_UNAVAILABLE, "it is away"))
    await purge("later:1", b"later")
    assert await answer("shares:1") == Needed(1, shared)
    assert await answer("alone:1") == Needed(1, ())
    assert await answer("later:1") == Needed(1, ())
    running.cancel()


async def test_that_list_gains_what_shares_a_file_with_a_later_purge(origin, fleet, tmp_path):
    await vouch_for_index(origin.writer())
    others, first = fleet.holders.other_versions, fleet.cache.state.versions.pop("m:1").manifest
    assert await others.beside("none:1") == [first]
    later = (await fleet.publish("later:1", w=b"later")).manifest
    await fleet.publish("unrelated:1", w=b"unrelated")
    fleet.cache.write(twin := replace(await fleet.publish("twin:1", w=b"later"), retired=True, purged=True))
    others.catalog_changed([(None, twin)])
    for name in ("later:1", "unrelated:1"):
        fleet.cache.state.apply(Deletion(Version, name))
    await others._list()
    assert await others.beside("twin:1") == [first, later]


@pytest.mark.parametrize("has_answered", [False, True])
async def test_a_purged_copy_can_go_although_the_origin_has_been_away_since_the_purge(
    fleet, tmp_path, has_answered
):
    """With no list at all, the copy may have the last file of a lost cluster's version."""
    others = fleet.holders.other_versions
    others.catalog_changed([])
    running = asyncio.create_task(others.run(tmp_path / "note") if has_answered else asyncio.sleep(0))
    await until(lambda: others._latest.cluster or not has_answered)
    fleet.origin.claims_beyond = AsyncMock(side_effect=WeightlineError(Code.ORIGIN_UNAVAILABLE, "it is away"))
    fleet.cache.write(replace(fleet.cache.state.versions["m:1"], retired=True, purged=True))
    answers = []
    await fleet.holders.answer("m0", GivingUp(1, "m:1", None), answers.append)
    assert answers[0] == (Needed(1, ()) if has_answered else Vouched(1, None))
    running.cancel()


@pytest.mark.parametrize(
    "trouble", ["", "missing", "rot", "no checksum", "cut", "cluster", "generation", "unwritable", "restored"]
)
async def test_that_list_outlasts_a_restart_if_it_is_whole_and_of_this_catalog(fleet, tmp_path, trouble):
    manifest, note = fleet.cache.state.versions.pop("m:1").manifest, tmp_path / "note"
    purged = replace(await fleet.publish("shares:1", w=WEIGHTS), retired=True, purged=True)
    fleet.cache.write(purged)

    async def start() -> tuple[OtherVersions, asyncio.Task]:
        others = OtherVersions(fleet.catalog, Stores(fleet.origin))
        others.catalog_changed([(None, purged)])
        running = asyncio.create_task(others.run(note))
        await until(lambda: others._listing)
        return others, running

    if trouble == "unwritable":
        note.mkdir()
    others, running = await start()
    await until(lambda: not others._due.is_set())
    if trouble == "restored":
        before, fleet.catalog.generation = note.read_bytes(), 2
        others.catalog_changed([])
        await until(lambda: note.read_bytes() != before)
    assert await others.beside("shares:1") == [manifest] and not running.done()
    running.cancel()

    damage = {"rot": (b"m:1", b"m:2"), "no checksum": (b"crc32", b"crc33"), "cut": (b"}", b"")}
    if trouble in damage:
        note.write_bytes(note.read_bytes().replace(*damage[trouble]))
    elif trouble == "missing":
        note.unlink()
    elif trouble in ("cluster", "generation"):
        setattr(fleet.catalog, trouble, 2 * getattr(fleet.catalog, trouble))
    fleet.origin.claims_beyond = AsyncMock(side_effect=WeightlineError(Code.ORIGIN_UNAVAILABLE, "it is away"))
    fleet.cache.write(Version("later:1", manifest, 1, 0.0, retired=True, purged=True))
    others, running = await start()
    if trouble in ("", "restored"):
        assert await others.beside("shares:1") == await others.beside("later:1") == [manifest]
    else:
        with pytest.raises(WeightlineError, match="it is away"):
            await others.beside("shares:1")
    running.cancel()


def test_a_copy_that_another_machine_vouches_for_is_evicted_while_the_origin_is_away(up):
    cluster = up(machines=2, disk_bytes=50_000_000, memory_bytes=0)
    publish(cluster, "old:1", 30_000_000, warm=2)
    publish(cluster, "new:1", 25_000_000, warm=0)
    with cluster.client() as client:
        eventually(lambda: len(list(client.copies(version="old:1"))) == 2)
        cluster.fault("pause", "origin")
        client.start("new:1")
        eventually(lambda: len(list(client.copies(version="old:1"))) == 1)


def test_rot_that_keeps_size_and_date_costs_no_last_copy(up, tmp_path):
    cluster = up(machines=1, disk_bytes=5_000_000, memory_bytes=0)
    with cluster.client() as client:
        client.publish("m:1", write_folder(tmp_path / "m", {"w": WEIGHTS}), warm=1)
        publish(cluster, "new:1", 3_000_000, warm=0)
        eventually(lambda: list(client.copies(version="m:1")))
        objects = (cluster.layout.disk("origin") / "objects").glob("v1,[df]*")
        rot(next(path for path in objects if path.read_bytes() == WEIGHTS))
        assert "no_disk_space" in weightline("start", "new:1", cluster=cluster).stderr
        eventually(lambda: client.get_version("m:1").origin_broken)
        assert len(run_replicas(cluster, "m:1")) == 1


async def test_a_copy_that_arrives_during_the_check_is_checked_too(origin, fleet, monkeypatch):
    await fleet.publish("rare:1", w=WEIGHTS[::-1])
    await fleet.publish("own:1", w=b"its own")
    rot(origin.holding(WEIGHTS[::-1]))
    fleet.add("m0", "m:1")
    arriving, look = [("m:1", "own:1", "rare:1"), ("m:1", "own:1")], fleet.examiner.damage_in

    async def while_one_arrives(*arguments, **options):
        if arriving:
            fleet.add("m0", *arriving.pop())
        return await look(*arguments, **options)

    monkeypatch.setattr(fleet.examiner, "damage_in", while_one_arrives)
    assert "rare:1" in (await fleet.refusal("m0")).message


async def test_a_machine_vouches_for_nobody_once_its_last_check_has_begun(fleet):
    fleet.add("m0", "m:1")
    assert await fleet.departures.confirm(["m0"], fleet.drain) == ()
    assert await fleet.holders.find(fleet.cache.version("m:1"), ["m1"], asker="m1") is None


@pytest.mark.parametrize("custody", ["none", "unanswered", "restored", "sound"])
async def test_a_holder_is_relied_on_only_in_custody(fleet, custody):
    fleet.add("m1", "m:1")
    fleet.cache.write(Deletion(Custody, "m:1"))
    if custody != "none":
        custodian = Custodian("m1", sound=custody != "unanswered")
        fleet.cache.write(Custody("m:1", 1 - (custody == "restored"), (custodian,)))
    holder = await fleet.holders.find(fleet.cache.version("m:1"), ["m0"], asker="m0")
    assert holder == ("m1" if custody == "sound" else None)


async def test_a_holder_reads_once_for_a_drain_and_counts_only_while_it_answers(origin, fleet):
    fleet.add("m0", "m:1", condition="draining")
    fleet.add("m1", "m:1")
    rot(origin.holding(WEIGHTS))
    assert await fleet.departures.confirm(["m0"]) == ("m1",)
    fleet.conditions["m1"] = "hung"
    assert await fleet.departures.confirm(["m0"]) == ("m1",)
    fleet.conditions["m1"] = "silent"
    assert (await fleet.refusal("m0")).cause == "last_copy"


async def test_a_damaged_copy_counts_although_its_machine_has_not_reported_to_this_controller(origin, fleet):
    fleet.add("m0")
    fleet.cache.write(Inventory("m0", 1, 2, (), "", remains=("m:1",)))
    del fleet.reports["m0"]
    rot(origin.holding(WEIGHTS))
    assert (await fleet.refusal("m0")).cause == "last_copy"


async def test_a_machine_that_cannot_list_its_store_goes_only_once_it_can_or_is_dead(fleet):
    for name in ("m0", "m1"):
        fleet.add(name)
        fleet.cache.write(Inventory(name, 1, 2, (), "", partial=True))
        reason = await fleet.refusal(name)
        assert reason.cause == "last_copy" and f"{name} cannot list its store" in reason.message
    fleet.add("m0", "m:1")
    fleet.cache.write(replace(fleet.cache.state.machines["m1"], dead=True, dead_by_operator=True))
    assert await fleet.departures.confirm(["m0", "m1", "only-enrolled"]) == ()


@pytest.mark.parametrize(("condition", "cause"), [("sound", "last_copy_unchecked"), ("silent", "last_copy")])
async def test_a_machine_that_has_never_listed_its_store_is_not_taken_for_empty(fleet, condition, cause):
    fleet.add("m0", condition=condition)
    del fleet.cache.state.inventories["m0"]
    assert (await fleet.refusal("m0")).cause == cause


async def test_what_remains_of_an_archived_version_counts_for_the_files_that_others_have(origin, fleet):
    old = await fleet.publish("old:1", w=WEIGHTS, c=b"its own")
    empty = replace(old.manifest, files=())
    fleet.cache.write(replace(old, manifest=empty, purged=True, archived=Archived.of(old.manifest)))
    fleet.catalog.read = AsyncMock(return_value={"old:1": PurgedManifest("old:1", old.manifest)})
    fleet.add("m0", remains=("old:1",))
    rot(origin.holding(WEIGHTS))
    assert (await fleet.refusal("m0")).cause == "last_copy"
    sent = []
    await fleet.holders.answer("m0", GivingUp(1, "old:1", None), sent.append)
    assert sent == [
        Needed(1, fleet.cache.version("m:1").manifest.files),
        Vouched(1, None),
    ]


@pytest.mark.parametrize("when", ["between two checks", "during one"])
async def test_a_holder_is_asked_again_if_the_machine_has_been_back_at_work(origin, fleet, when):
    fleet.add("m0", "m:1", condition="draining")
    fleet.add("m1", "m:1")
    rot(origin.holding(WEIGHTS))

    def uncordon_and_drain() -> None:
        for duty in (Duty.ACTIVE, Duty.DRAINING):
            machines.set_duty(fleet.cache, SetDuty(("m0",), duty))
        fleet.conditions["m1"] = "hung"

    if when == "during one":
        fleet.catalog.barrier.side_effect = uncordon_and_drain
    else:
        assert await fleet.departures.confirm(["m0"]) == ("m1",)
        uncordon_and_drain()
    assert (await fleet.refusal("m0")).cause == "last_copy"


@pytest.mark.parametrize("form", ["versions", "unsynced", "latent"])
@pytest.mark.parametrize("has_timed_out", [False, True])
async def test_a_last_copy_counts_in_any_form_until_an_operator_gives_it_up(
    origin, fleet, form, has_timed_out
):
    fleet.add("m0", condition="silent" if has_timed_out else "sound")
    state = fleet.cache.state
    fleet.cache.write(replace(state.inventories["m0"], **{form: ("m:1",)}))
    fleet.cache.write(replace(state.machines["m0"], dead=has_timed_out))
    origin.holding(WEIGHTS).unlink()
    assert "the last copy of m:1" in (await fleet.refusal("m0")).message
    with pytest.raises(WeightlineError, match="the last copy of m:1"):
        machines.forget(fleet.cache, ForgetMachines(("m0",)))
    fleet.cache.write(replace(state.machines["m0"], dead=True, dead_by_operator=True))
    machines.forget(fleet.cache, ForgetMachines(("m0",), await fleet.departures.confirm(["m0"])))
    assert not state.machines


@pytest.mark.parametrize("other", ["", "silent", "damaged"])
async def test_a_base_and_delta_go_only_once_the_version_has_been_read_elsewhere(origin, fleet, other):
    fleet.add("m0")
    fleet.cache.write(replace(fleet.cache.state.inventories["m0"], latent=("m:1",)))
    if other:
        fleet.add("m1", "m:1", condition=other)
    rot(origin.holding(WEIGHTS))
    assert "the last copy of m:1" in (await fleet.refusal("m0")).message
    fleet.add("m1", "m:1")
    assert await fleet.departures.confirm(["m0"], fleet.drain) == ("m1",)


async def test_a_machine_that_is_not_heard_may_have_fetched_whatever_the_origin_has_lost(origin, fleet):
    fleet.add("m0", condition="silent")
    assert await fleet.departures.confirm(["m0"]) == ()
    origin.holding(WEIGHTS).unlink()
    assert "may have fetched the last copy of m:1" in (await fleet.refusal("m0")).message
    fleet.add("m0")
    assert await fleet.departures.confirm(["m0"]) == ()


async def test_the_origin_is_read_for_what_a_silent_machine_may_have_fetched(origin, fleet):
    fleet.add("m0", condition="silent")
    rot(origin.holding(WEIGHTS))
    assert "may have fetched the last copy of m:1" in (await fleet.refusal("m0")).message
    assert fleet.damaged("m:1") == ["w"]


@pytest.mark.parametrize("answer", [[Damage("w", "0" * 64)], WeightlineError(Code.ORIGIN_UNAVAILABLE, "cut")])
async def test_a_guest_has_a_trusted_site_read_what_a_silent_machine_may_have_fetched(fleet, answer):
    fleet.cache.write(Site("guest", own=True, guest=True))
    fleet.add("m0", condition="silent")
    fleet.leader.ask_trusted_site = AsyncMock(side_effect=[answer, []])
    assert "may have fetched the last copy of m:1" in (await fleet.refusal("m0")).message
    assert await fleet.departures.confirm(["m0"]) == ()


@pytest.mark.parametrize("purged", [False, True])
@pytest.mark.parametrize("told", ["coming", "ordered", "advised"])
async def test_a_silent_machine_answers_only_for_what_it_was_told_to_fetch(origin, fleet, told, purged):
    """A purged version counts for the files that it shares."""
    old = await fleet.publish("old:1", w=WEIGHTS)
    fleet.cache.write(replace(old, retired=True, purged=True))
    copy = "old:1" if purged else "m:1"
    fleet.add("m0", condition="silent")
    listed = Inventory("m0", 1, 1, (), "", coming=(), ordered_until=(1, 5), advised_until=(1, 5))
    fleet.cache.write(listed)
    rot(origin.holding(WEIGHTS))
    assert await fleet.departures.confirm(["m0"]) == () and not fleet.damaged("m:1")
    fleet.cache.write(
        replace(listed, coming=(copy,)) if told == "coming" else Errands("m0", **{told: {copy: (1, 6)}})
    )
    assert f"may have fetched the last copy of {copy}" in (await fleet.refusal("m0")).message
    fleet.cache.write(replace(listed, ordered_until=(1, 6), advised_until=(1, 6)))
    assert await fleet.departures.confirm(["m0"]) == ()


@pytest.mark.parametrize("where", ["deltas", "coming"])
async def test_a_silent_machine_answers_for_what_its_deltas_could_rebuild(origin, fleet, where):
    """It lists that as latent only once it hears that the origin has lost it."""
    fleet.add("m0", condition="silent")
    fleet.cache.write(replace(Inventory("m0", 1, 1, (), "", coming=()), **{where: (delta_name("m:1"),)}))
    rot(origin.holding(WEIGHTS))
    assert "may have fetched the last copy of m:1" in (await fleet.refusal("m0")).message


async def test_an_agent_that_went_back_to_0_8_0_may_have_fetched_anything(origin, fleet):
    fleet.add("m0", condition="silent")
    fleet.cache.write(Inventory("m0", 1, 1, (), "", coming=()))
    machine = fleet.cache.state.machines["m0"]
    fleet.cache.write(replace(machine, incarnation=2, spec=replace(machine.spec, level=4)))
    rot(origin.holding(WEIGHTS))
    assert "may have fetched the last copy of m:1" in (await fleet.refusal("m0")).message


@pytest.mark.parametrize("listed", [{"coming": ("m:1",)}, {"latent": ("m:1",)}])
async def test_dropping_a_long_silent_machines_records_gives_up_nothing_that_it_may_have(fleet, listed):
    fleet.add("m0", condition="silent")
    fleet.cache.write(Inventory("m0", 1, 1, (), "", **listed))
    fleet.cache.write(Enrolment("m0", "key"))
    machines.remove_unasked(fleet.cache, "m0")
    assert "declare-dead m0" in (await fleet.refusal("m0")).message


async def test_dropping_a_long_silent_machines_records_gives_up_none_of_its_copies(fleet):
    fleet.add("m0", "m:1", condition="silent")
    fleet.cache.write(Enrolment("m0", "key"))
    machines.remove_unasked(fleet.cache, "m0")
    assert "declare-dead m0" in (await fleet.refusal("m0")).message


async def test_a_lone_custodian_reads_its_copy_before_another_holder_goes(origin, fleet):
    fleet.add("m0", "m:1", condition="draining")
    fleet.add("m1", "m:1", condition="damaged")
    fleet.cache.write(Custody("m:1", 1, (Custodian("m1", sound=True),), covered=True, thin=True))
    rot(origin.holding(WEIGHTS))
    assert "the last copy of m:1" in (await fleet.refusal("m0")).message
