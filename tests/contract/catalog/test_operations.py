import asyncio
from functools import partial
from itertools import count
from unittest.mock import ANY

import pytest
from msgspec.structs import replace

from tests.support.catalog.replicas import Replicas, back_up, note, retried, until
from weightline.catalog import operations
from weightline.etcd.backup import check_backup
from weightline.etcd.lasting import Enrolled, Lasting, remember
from weightline.records.deployments import Deployment, RollLimits
from weightline.records.machines import Enrolment, Inventory, Machine, MachineSpec
from weightline.records.reasons import WeightlineError
from weightline.records.starts import Start, StartSpec, State

QUEUED = Start("queued", StartSpec("m:1"), State.QUEUED, 0.0)
RUNNING = replace(QUEUED, name="running", state=State.RUNNING)


async def test_a_restore_onto_empty_disks_begins_a_generation(replicas: Replicas) -> None:
    await replicas.write(QUEUED, RUNNING, *(note(str(i)) for i in range(6_000)))
    backup, generation = await back_up(replicas), replicas.catalogs["c1"].generation
    await replicas.kill(*replicas.names)
    for name in replicas.names:
        replicas.wipe(name)
    replicas.start(*replicas.names)
    await until(lambda: "catalog restore" in (replicas.catalogs["c0"].replica.trouble() or ""))

    await operations.restore(replicas.catalogs["c0"], backup, None, ())
    assert len(await replicas.notes("c2")) == 6_000
    assert replicas.catalogs["c2"].state.starts == {"running": RUNNING}
    assert replicas.catalogs["c2"].generation > generation


async def test_a_working_catalog_is_restored_only_by_naming_its_generation(replicas: Replicas) -> None:
    await replicas.write(note("early"))
    backup = await back_up(replicas)
    await replicas.write(note("late"))
    catalog = replicas.catalogs["c0"]
    await replicas.notes("c0")
    generation = catalog.generation
    with pytest.raises(WeightlineError, match=f"--discard {generation}"):
        await operations.restore(catalog, backup, None, ())

    await operations.restore(catalog, backup, generation, ())
    for name in replicas.names:
        await until(lambda name=name: replicas.catalogs[name].generation > generation)
        assert await replicas.notes(name) == {"early"}
        assert (replicas.folder / name / "catalog" / f"generation-{generation}").exists()
    with pytest.raises(WeightlineError, match="--discard"):
        await operations.restore(catalog, backup, generation, ())


async def test_a_restore_marks_a_deployment_and_keeps_its_halt(replicas: Replicas) -> None:
    good = StartSpec("m:1")
    chat = Deployment("chat", StartSpec("m:2"), 1, RollLimits(), 0.0, last_good=good, halted=True)
    await replicas.write(chat)
    backup, catalog = await back_up(replicas), replicas.catalogs["c0"]
    await replicas.notes("c0")
    generation = catalog.generation
    await operations.restore(catalog, backup, generation, ())
    await until(lambda: catalog.generation > generation)
    await replicas.notes("c0")
    restored = catalog.state.deployments["chat"]
    assert restored.restored and restored.unknown_since and restored.halted


async def test_a_cut_or_changed_backup_is_refused(replicas: Replicas) -> None:
    await replicas.write(note("w"))
    backup = await back_up(replicas)
    whole = backup.read_bytes()
    for at in range(len(whole)):
        for content in (whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]):
            backup.write_bytes(content)
            with pytest.raises(WeightlineError):
                check_backup(backup)


@pytest.mark.parametrize("gone", [("c2",), ("c1", "c2")])
async def test_accepting_a_loss_goes_on_without_the_absent(replicas: Replicas, gone: tuple[str, ...]) -> None:
    await replicas.write(note("w"))
    await replicas.notes("c0")
    with pytest.raises(WeightlineError, match="not waiting"):
        await operations.accept_loss(replicas.catalogs["c0"], gone)
    await replicas.kill("c1", "c2")
    replicas.start(*{"c1"}.difference(gone))
    catalog = replicas.catalogs["c0"]
    await until(lambda: catalog.replica.waiting_for == gone)
    with pytest.raises(WeightlineError, match="name exactly"):
        await operations.accept_loss(catalog, ["c1"])

    if len(gone) == 2:
        with pytest.raises(WeightlineError, match="cannot tell"):
            await operations.accept_loss(catalog, gone)
    await operations.accept_loss(catalog, gone, answered=() if len(gone) == 2 else None)
    await replicas.write(note("after"))
    # Their disks are of the old generation, so they must not win the next recovery.
    await replicas.kill(*replicas.catalogs)
    replicas.start(*replicas.names)
    assert await replicas.notes("c2") == {"w", "after"}


async def test_every_controller_is_replaced_under_load(replicas: Replicas) -> None:
    acknowledged = set()

    async def load() -> None:
        for name in map(str, count()):
            await replicas.write(note(name))
            acknowledged.add(name)

    async def swap(old: str, new: str, dead: bool) -> None:
        if dead:
            await replicas.kill(old)
        desk = next(name for name in replicas.catalogs if name != old)
        await replicas.notes(desk)
        catalog = replicas.catalogs[desk]
        member = replicas.new_member(new)
        await retried(lambda: operations.replace_controller(catalog, old, member))
        replicas.configure(new, catalog.replica.describe().membership.members)
        replicas.start(new)
        await until(lambda: old not in catalog.replica.states())
        if not dead:
            await until(lambda: replicas.catalogs[old].replica.is_replaced)
            await replicas.kill(old)
        await replicas.settled()

    writer = asyncio.create_task(load())
    first = replicas.raft_leader()
    for i, old in enumerate(sorted(replicas.names, key=lambda name: name != first)):
        await swap(old, f"n{i}", dead=i == 1)
    assert not writer.done()
    writer.cancel()

    # n0's configuration names two controllers that are gone, and its disk will not help it.
    await replicas.kill("n0", "n1", "n2")
    replicas.wipe("n0")
    replicas.start("n0", "n1", "n2")
    assert acknowledged and acknowledged <= await replicas.notes("n0")


async def test_three_controllers_grow_to_five_which_outlast_the_loss_of_two(replicas: Replicas) -> None:
    await replicas.write(note("w"))
    catalog = replicas.catalogs["c0"]
    for name in ("c3", "c4"):
        await until(lambda: set(catalog.replica.states().values()) == {"voting"})
        member = replicas.new_member(name)
        await retried(partial(operations.add_controller, catalog, member))
        with pytest.raises(WeightlineError, match=f"{name} is not voting yet"):
            await retried(partial(operations.add_controller, catalog, replicas.new_member("early")))
        replicas.configure(name, catalog.replica.describe().membership.members)
        replicas.start(name)
        await replicas.settled()
    await replicas.kill("c0", "c1")
    await replicas.write(note("later"))
    await replicas.kill(*replicas.catalogs)
    replicas.start("c0", "c1", "c2", "c3", "c4")
    assert await replicas.notes("c0") == {"w", "later"}


async def test_a_restore_onto_empty_disks_knows_who_was_replaced(replicas: Replicas) -> None:
    await replicas.write(note("w"))
    await replicas.kill("c0")
    await replicas.notes("c1")
    catalog, new = replicas.catalogs["c1"], replicas.new_member("n0")
    await retried(lambda: operations.replace_controller(catalog, "c0", new))
    replicas.configure("n0", catalog.replica.describe().membership.members)
    replicas.start("n0")
    await until(lambda: all(each.replica.barred == ("c0",) for each in replicas.catalogs.values()))
    await replicas.settled()
    backup, names = await back_up(replicas), list(replicas.catalogs)

    await replicas.kill(*names)
    for name in names:
        replicas.wipe(name)
    replicas.start(*names)
    catalog = replicas.catalogs["c1"]
    await until(lambda: "catalog restore" in (catalog.replica.trouble() or ""))
    await operations.restore(catalog, backup, None, ())
    assert (await replicas.notes("n0"), catalog.replica.barred) == ({"w"}, ("c0",))


async def test_a_controller_that_never_returns_after_a_restore_can_still_be_revoked(
    replicas: Replicas,
) -> None:
    serial = replicas.catalogs["c0"].replica.describe().serial
    await until(lambda: len(replicas.catalogs["c1"].replica.member.header.serials) == 3)
    backup, generation = await back_up(replicas), replicas.catalogs["c1"].generation
    await replicas.kill(*replicas.names)
    replicas.start("c1", "c2")
    catalog = replicas.catalogs["c1"]
    await until(lambda: catalog.replica.waiting_for == ("c0",))
    await operations.restore(catalog, backup, generation, ("c0",), ())
    new = replicas.new_member("n0")
    await retried(lambda: operations.replace_controller(catalog, "c0", new))
    await until(lambda: "c0" in catalog.replica.describe().membership.replaced)
    assert catalog.replica.describe().membership.replaced["c0"] == serial


async def test_a_restored_catalog_opens_with_the_names_of_machines_that_enrolled_since(
    replicas: Replicas,
) -> None:
    await replicas.write(Enrolment("early", "first"))
    backup, catalog = await back_up(replicas), replicas.catalogs["c0"]
    await replicas.notes("c0")
    generation = catalog.generation
    enrolled = {"first": Enrolled("early", False), "second": Enrolled("late", False)}
    await operations.restore(catalog, backup, generation, (), lasting=Lasting(enrolled=enrolled))
    await until(lambda: catalog.generation > generation)
    await replicas.notes("c0")
    assert catalog.state.enrolments == {
        "early": Enrolment("early", "first", unheard=True),
        "late": Enrolment("late", "second", unheard=True),
    }


async def test_a_restore_opens_with_what_was_revoked_while_it_was_planned(replicas: Replicas) -> None:
    await replicas.write(Enrolment("leaver", "key"))
    backup, catalog = await back_up(replicas), replicas.catalogs["c0"]
    await replicas.notes("c0")
    generation, planned = catalog.generation, Lasting(catalog.cluster)
    remember(catalog.replica.config, replace(planned, revoked=frozenset({("leaver", "key")})))
    await operations.restore(catalog, backup, generation, (), lasting=planned)
    await replicas.notes("c0")
    assert catalog.state.enrolments == {"leaver": Enrolment("leaver", None, ("key",), {"key": ANY})}


async def test_a_restore_marks_the_machines_that_may_have_been_at_work_unlisted(replicas: Replicas) -> None:
    spec = MachineSpec("r0", 8, 0, 0, "", {})
    await replicas.write(
        *(Machine(name, spec, 1, "process", dead=name == "dead") for name in ("alive", "dead")),
        *(
            Enrolment(name, name, unheard=name == "forgotten since")
            for name in ("alive", "dead", "forgotten since")
        ),
        *(Enrolment(name, None, (name,)) for name in ("forgotten", "reused")),
    )
    backup, catalog = await back_up(replicas), replicas.catalogs["c0"]
    await replicas.notes("c0")
    generation = catalog.generation
    facts = Lasting(
        revoked=frozenset({("forgotten since", "forgotten since")}),
        enrolled={"new": Enrolled("reused", False), "forgotten": Enrolled("forgotten", False)},
    )
    await operations.restore(catalog, backup, generation, (), lasting=facts)
    await until(lambda: catalog.generation > generation)
    await replicas.notes("c0")
    assert {name for name, each in catalog.state.enrolments.items() if each.unheard} == {"dead", "reused"}


async def test_a_restored_catalog_does_not_vouch_for_what_its_machines_hold(replicas: Replicas) -> None:
    await replicas.write(Inventory("m0", 1, 7, ("a:1",), ""))
    backup, catalog = await back_up(replicas), replicas.catalogs["c0"]
    await replicas.notes("c0")
    generation = catalog.generation
    await operations.restore(catalog, backup, generation, ())
    await until(lambda: catalog.generation > generation)
    await replicas.notes("c0")
    assert catalog.state.inventories["m0"] == Inventory("m0", 1, 0, ("a:1",), "", partial=True)


async def test_of_two_restores_at_once_only_the_one_that_took_effect_succeeds(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch
) -> None:
    backups, contents = {}, {"c0": {"first"}, "c1": {"first", "second"}}
    for name, latest in (("c0", "first"), ("c1", "second")):
        await replicas.write(note(latest))
        backups[name] = (await back_up(replicas)).rename(replicas.folder / latest)
    generation, together = replicas.catalogs["c1"].generation, asyncio.Barrier(2)

    async def knock(*_: object) -> dict:
        await together.wait()
        return {}

    monkeypatch.setattr(operations, "_knock", knock)
    monkeypatch.setattr(operations, "time", lambda: generation + 100)
    calls = (operations.restore(replicas.catalogs[n], path, generation, ()) for n, path in backups.items())
    outcomes = dict(zip(backups, await asyncio.gather(*calls, return_exceptions=True), strict=True))
    assert [contents[name] for name, error in outcomes.items() if not error] == [await replicas.notes("c2")]
    (error,) = filter(None, outcomes.values())
    assert isinstance(error, WeightlineError) and "was not restored" in str(error)
