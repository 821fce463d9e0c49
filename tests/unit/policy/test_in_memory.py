"""Which releases live in memory alone, with the real leader and agents on fake disks."""

from random import Random

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.fake_disk import Weights
from tests.support.policy.custody import MB
from tests.support.policy.rebuilding import Releases, delta_between, release, weights_of
from weightline.policy.agent import actions, events
from weightline.policy.agent.in_memory import IDLE_S, MOST_DELTAS
from weightline.policy.agent.layout import DiskBudget, copy_path
from weightline.records import commands
from weightline.records.deadlines import Deadline
from weightline.records.machines import Duty
from weightline.records.reasons import Code
from weightline.records.starts import State
from weightline.records.versions import Terms

SIZE = release(0).bytes
COLD = [manifest_of(f"cold:{n}", **{f"cold{n}": 200 * MB}) for n in range(4)]


def roll(cluster: Releases, version: str) -> bool:
    """The old server stays until the new one runs. Says whether the copy is in memory alone."""
    old, start = tuple(cluster.state.starts), cluster.start(version, "m0")
    cluster.run(2)
    assert cluster.latest(start).state is State.RUNNING, cluster.latest(start)
    cluster.submit(commands.StopStarts(old))
    cluster.run(0.5)
    return version in cluster.state.inventories["m0"].in_memory


def purge(cluster: Releases, number: int) -> None:
    cluster.submit(commands.RetireVersion(f"hot:{number}"))
    assert not cluster.submit(commands.PurgeVersion(f"hot:{number}")).refusal


def test_every_seventeenth_release_is_written_and_frees_the_purged_ones_before_it():
    cluster, written = Releases(1, count=MOST_DELTAS + 4, memory_bytes=2 * SIZE), []
    for number in range(MOST_DELTAS + 4):
        written += [] if roll(cluster, f"hot:{number}") else [number]
        if number:
            purge(cluster, number - 1)
    cluster.run(2)
    assert written == [0, MOST_DELTAS + 1]
    assert 2 * SIZE < cluster.reports["m0"].written_bytes < 2.3 * SIZE
    assert cluster.nodes["m0"].held == {"hot:17", "hot:19"}
    assert cluster.deltas_on("m0") == {"hot:18~d", "hot:19~d"}
    assert cluster.custodians("hot:19") == ["m0"]


@pytest.mark.parametrize("part", ["", "~1"])
def test_a_reboot_rebuilds_them_from_a_purged_base_that_other_copies_have_not_displaced(part):
    cluster = Releases(1, *COLD, cap_bytes=720 * MB, memory_bytes=4 * SIZE, parts=bool(part))
    assert [roll(cluster, f"hot:{number}{part}") for number in range(4)] == [False, True, True, True]
    for number in range(2):
        purge(cluster, number)
    for cold in COLD:
        cluster.cache(cold.version, "m0")
    cluster.origin_is_away = True
    cluster.nodes["m0"].agent.lose_power(Random(1), survival=0)
    cluster.restart("m0")
    cluster.run(2)
    assert cluster.state.inventories["m0"].in_memory == (f"hot:2{part}", f"hot:3{part}")
    assert not cluster.downloaded("m0") & weights_of(3)


def test_it_evicts_nothing_from_a_full_disk():
    cluster = Releases(1, *COLD, cap_bytes=round(2.2 * SIZE), memory_bytes=2 * SIZE)
    cluster.cache("cold:0", "m0")
    assert [roll(cluster, f"hot:{number}") for number in range(4)] == [False, True, True, True]
    assert "cold:0" in cluster.nodes["m0"].held


@pytest.mark.parametrize(("releases", "kept"), [(0.9, [False] * 4), (1.5, [False, True, False, True])])
def test_what_the_budget_has_no_room_for_goes_to_the_disk(releases, kept):
    cluster = Releases(1, memory_bytes=round(releases * SIZE))
    assert [roll(cluster, f"hot:{number}") for number in range(4)] == kept
    assert not cluster.downloaded("m0") & weights_of(3)


def test_a_full_tmpfs_or_a_lost_delta_sends_it_to_the_disk():
    cluster = Releases(1, memory_bytes=2 * SIZE)
    take = (disk := cluster.nodes["m0"].agent.disk).take

    def without_memory(step: actions.Step) -> None:
        if isinstance(step, actions.MakeInMemory):
            raise OSError("full")
        take(step)

    roll(cluster, "hot:0")
    disk.take = without_memory
    assert not roll(cluster, "hot:1")
    disk.take = take
    cluster.lost.add("to-a2")
    assert not roll(cluster, "hot:2")
    assert roll(cluster, "hot:3")


def test_a_wrong_delta_ends_the_chain():
    cluster = Releases(1, memory_bytes=2 * SIZE)
    cluster.wrong.add("to-a1")
    assert [roll(cluster, f"hot:{number}") for number in range(4)] == [False, True, False, True]


def test_an_idle_release_goes_with_its_base_once_both_are_confirmed_elsewhere():
    cluster = Releases(1, *COLD, cap_bytes=300 * MB, memory_bytes=2 * SIZE)
    for version in ("hot:0", "hot:1", "cold:0"):
        cluster.cache(version, "m0")
    assert cluster.nodes["m0"].held == {"cold:0"} and not cluster.nodes["m0"].agent.disk.memory
    assert {("m0", "hot:0"), ("m0", "hot:1")} <= {*cluster.origin_reads}


def test_a_release_that_is_served_leases_its_base_and_so_outlasts_a_reboot():
    cluster = Releases(1, *COLD, cap_bytes=300 * MB, memory_bytes=2 * SIZE)
    cluster.cache("hot:0", "m0")
    served = cluster.start("hot:1", "m0")
    cluster.run(2)
    cluster.nodes["m0"].agent.tell(events.CapChanged(100 * MB))
    cluster.run(15)
    assert cluster.latest(served).state is State.RUNNING
    cluster.origin_is_away = True
    assert cluster.state.inventories["m0"].outlasts_reboot("hot:1")
    assert is_made_after_a_reboot(cluster, "hot:1")


def test_a_served_release_leases_no_other_copy_that_has_the_same_small_file():
    other = manifest_of("other:0", other=200 * MB, config1=100)
    cluster = Releases(1, other, COLD[0], cap_bytes=500 * MB, memory_bytes=2 * SIZE)
    for version in ("other:0", "hot:0"):
        cluster.cache(version, "m0")
    assert roll(cluster, "hot:1")
    start = cluster.start("cold:0", "m0")
    cluster.run(15)
    assert cluster.latest(start).state is State.RUNNING, cluster.latest(start).reason
    assert cluster.nodes["m0"].held == {"hot:0", "hot:1", "cold:0"}


def test_a_release_whose_changed_file_a_sibling_has_is_not_given_up_after_a_loss_that_nobody_knows_of():
    base, sibling, other, last = (
        manifest_of(f"p:{n}", **dict.fromkeys(files, 100 * MB))
        for n, files in enumerate([("x1", "y1"), ("x2", "y1"), ("x2", "y3"), ("x2", "y2")])
    )
    huge = manifest_of("huge:1", huge=DiskBudget.of_cap(700 * MB).store_bytes - MB)
    cluster = Releases(1, base, huge, count=0, cap_bytes=700 * MB)
    cluster.memory_bytes = 250 * MB
    cluster.restart("m0")
    cluster.run(1)
    for made, of in ((sibling, base), (last, base), (other, sibling)):
        terms = Terms(in_memory=made is not sibling)
        cluster.submit(commands.SaveVersion(made, 1, warm=0, terms=terms, delta=delta_between(of, made)))
        cluster.models[made.version] = made
    for each in (sibling, base, last):
        cluster.cache(each.version, "m0")
    cluster.submit(commands.RetireVersion(base.version))
    cluster.submit(commands.PurgeVersion(base.version))
    cluster.run(5)
    assert cluster.nodes["m0"].held == {sibling.version, last.version}
    cluster.lost |= {"y2", "to-y2"}
    for version in (other.version, "huge:1"):
        start = cluster.start(version, "m0")
        cluster.run(15)
        cluster.submit(commands.StopStarts((start,)))
        cluster.run(1)
    assert is_made_after_a_reboot(cluster, last.version)


@pytest.mark.parametrize("releases", [1, 2])
def test_an_earlier_release_that_is_warmed_again_stays(releases):
    cluster = Releases(1, memory_bytes=releases * SIZE)
    for number in range(3):
        cluster.cache(f"hot:{number}", "m0")
    for version in ("hot:1", "hot:2"):
        cluster.submit(commands.WarmVersion(version, 2, False))
    cluster.run(5)
    assert {"hot:1", "hot:2"} <= cluster.nodes["m0"].held


def test_an_idle_release_gives_its_memory_back():
    cluster = Releases(1, memory_bytes=2 * SIZE)
    cluster.cache("hot:0", "m0")
    cluster.cache("hot:1", "m0")
    assert cluster.nodes["m0"].agent.disk.memory
    cluster.now += IDLE_S
    cluster.run(1)
    assert not cluster.nodes["m0"].agent.disk.memory


def keep(cluster: Releases, version: str, why: str) -> None:
    cluster.keep(version, why)
    cluster.run(5)


@pytest.mark.parametrize("why", ["asked", "lost"])
@pytest.mark.parametrize("other", ["hot:2", "cold:0"])
def test_a_kept_release_outlasts_a_reboot_after_a_later_one_or_a_start_that_wants_its_bases_room(why, other):
    cluster = Releases(1, *COLD, cap_bytes=720 * MB, memory_bytes=3 * SIZE)
    cluster.cache("hot:0", "m0")
    cluster.cache("hot:1", "m0")
    keep(cluster, "hot:1", why)
    cluster.start(other, "m0")
    cluster.run(5)
    cluster.nodes["m0"].agent.state.store.usage.capacity_bytes = 300 * MB
    cluster.run(15)
    cluster.nodes["m0"].agent.state.store.usage.capacity_bytes = 720 * MB
    cluster.origin_is_away = True
    cluster.nodes["m0"].agent.lose_power(Random(1), survival=0)
    cluster.restart("m0")
    cluster.run(5)
    assert "hot:1" in cluster.nodes["m0"].held


@pytest.mark.parametrize(("why", "copies"), [("asked", 1), ("lost", 3)])
def test_copies_are_kept_on_disks_where_other_machines_can_take_them(why, copies):
    cluster = Releases(6, memory_bytes=2 * SIZE)
    cluster.cache("hot:0", *cluster.nodes)
    cluster.cache("hot:1", "m0", "m1", "m2")
    keep(cluster, "hot:1", why)
    kept = [each.machine for each in cluster.state.leases.values()]
    assert len(kept) == copies and not any(cluster.state.inventories[name].in_memory for name in kept)


def test_an_idle_release_gives_way_in_a_tmpfs_that_is_smaller_than_the_budget():
    cluster = Releases(1, memory_bytes=10 * SIZE)
    take = (disk := cluster.nodes["m0"].agent.disk).take

    def with_room_for_one(step: actions.Step) -> None:
        if isinstance(step, actions.MakeInMemory) and disk.memory:
            raise OSError("full")
        take(step)

    disk.take = with_room_for_one
    for number in range(4):
        cluster.cache(f"hot:{number}", "m0")
    assert cluster.state.inventories["m0"].in_memory == ("hot:3",)
    assert cluster.reports["m0"].written_bytes < 1.1 * SIZE


@pytest.mark.parametrize("why", ["asked", "lost"])
def test_a_release_that_is_kept_after_its_base_has_gone_outlasts_a_reboot(why):
    cluster, start = serving_with_no_base()
    cluster.submit(commands.StopStarts((start,)))
    keep(cluster, "hot:1", why)
    cluster.run(30)
    cluster.origin_is_away = True
    cluster.nodes["m0"].agent.lose_power(Random(1), survival=0)
    cluster.restart("m0")
    cluster.run(5)
    assert "hot:1" in cluster.nodes["m0"].held


def serving_with_no_base() -> tuple[Releases, str]:
    """As an agent of 0.8.0 could leave its disk: it evicted the base alone."""
    cluster = Releases(1, *COLD, cap_bytes=300 * MB, memory_bytes=2 * SIZE)
    cluster.nodes["m0"].agent.state.store.usage.made_with = lambda _: []
    for version in ("hot:0", "hot:1", "cold:0"):
        cluster.cache(version, "m0")
    del cluster.nodes["m0"].agent.state.store.usage.made_with
    assert cluster.nodes["m0"].held == {"hot:1", "cold:0"}
    return cluster, cluster.start("hot:1", "m0")


@pytest.mark.parametrize("fault", ["reboot", "damage"])
def test_a_kept_release_is_written_beside_its_server_and_comes_back_from_the_disk(fault):
    cluster, start = serving_with_no_base()
    keep(cluster, "hot:1", "lost")
    assert cluster.latest(start).state is State.RUNNING
    cluster.origin_is_away, agent = True, cluster.nodes["m0"].agent
    if fault == "reboot":
        agent.lose_power(Random(1), survival=0)
        cluster.restart("m0")
    else:
        for file in agent.disk.files_in_memory():
            file.content = Weights(len(file.content), None)
        agent.tell(events.VerifyAsked(0, None))
        cluster.run(5)
        cluster.start("cold:1", "m0")
        cluster.run(15)
        cluster.submit(commands.StopStarts(tuple(cluster.state.starts)))
    cluster.run(5)
    assert agent.is_whole(release(1)) and not (agent.disk.memory or cluster.deltas_on("m0") - {"hot:1~d"})
    assert cluster.custodians("hot:1") == ["m0"]


@pytest.mark.parametrize("end", ["start", "idle", "purge"])
def test_a_release_that_is_no_longer_kept_gives_the_disk_back(end):
    cluster, start = serving_with_no_base()
    keep(cluster, "hot:1", "asked")
    assert (disk := cluster.nodes["m0"].agent.disk).used_bytes() > SIZE
    cluster.submit(commands.WarmVersion("hot:1", 0, True))
    cluster.submit(commands.StopStarts((start,)))
    cluster.run(2)
    if end == "start":
        cluster.cache("cold:1", "m0")
    elif end == "purge":
        purge(cluster, 1)
    else:
        cluster.now += IDLE_S
    cluster.run(3)
    assert disk.used_bytes() < (210 if end == "start" else 10) * MB


@pytest.mark.parametrize("why", ["asked", "lost"])
def test_a_kept_release_with_no_memory_left_takes_its_bases_room_only_if_the_origin_has_it(why):
    cluster = Releases(1, cap_bytes=300 * MB, memory_bytes=2 * SIZE)
    cluster.cache("hot:0", "m0")
    cluster.cache("hot:1", "m0")
    keep(cluster, "hot:1", why)
    for cluster.memory_bytes in (MB, 2 * SIZE):
        cluster.note_kept("m0")
        cluster.nodes["m0"].agent.lose_power(Random(1), survival=0)
        cluster.restart("m0")
        cluster.run(15)
        assert ("hot:1" in cluster.nodes["m0"].held) == (why == "asked" or cluster.memory_bytes > SIZE)


def is_made_after_a_reboot(cluster: Releases, version: str) -> bool:
    cluster.submit(commands.StopStarts(tuple(cluster.state.starts)))
    cluster.run(1)
    cluster.nodes["m0"].agent.lose_power(Random(1), survival=0)
    cluster.restart("m0")
    cluster.run(1)
    start = cluster.start(version, "m0")
    cluster.run(15)
    return cluster.latest(start).state is State.RUNNING


def test_copies_in_memory_come_to_have_three_custodians():
    cluster = Releases(5, memory_bytes=2 * SIZE)
    for version in ("hot:0", "hot:1"):
        cluster.cache(version, *cluster.nodes)
    assert all(each.in_memory for each in cluster.state.inventories.values())
    assert len(cluster.custodians("hot:1")) == 3 and cluster.state.custody["hot:1"].covered


@pytest.mark.parametrize("later", [0, 3])
def test_the_base_and_delta_of_a_release_outlast_a_loss_that_nobody_knows_of(later):
    cluster = Releases(1, *COLD, cap_bytes=300 * MB, memory_bytes=2 * SIZE)
    for number in range(2 + later):
        cluster.cache(f"hot:{number}", "m0")
    assert ("hot:1" in cluster.nodes["m0"].held) == (not later)
    cluster.lost |= {"a1", "to-a1"}
    cluster.start("cold:0", "m0")
    cluster.run(15)
    assert is_made_after_a_reboot(cluster, "hot:1")


@pytest.mark.parametrize("why", ["a purge", "a start"])
def test_the_base_of_a_release_that_has_left_memory_goes_only_once_the_origin_has_hashed_that(why):
    cluster = Releases(1, *COLD, cap_bytes=300 * MB, memory_bytes=2 * SIZE)
    for number in range(5):
        cluster.cache(f"hot:{number}", "m0")
    assert "hot:1" in cluster.state.inventories["m0"].latent and not cluster.origin_reads
    if why == "a purge":
        for number in (0, 2, 3, 4):
            purge(cluster, number)
    else:
        cluster.start("cold:0", "m0")
    cluster.run(15)
    assert "hot:0" not in cluster.nodes["m0"].held and ("m0", "hot:1") in cluster.origin_reads


def test_a_lost_release_is_made_again_from_its_base_and_delta_and_then_kept():
    cluster = Releases(1, memory_bytes=2 * SIZE)
    for number in range(5):
        cluster.cache(f"hot:{number}", "m0")
    assert "hot:1" not in cluster.nodes["m0"].held
    cluster.lost.add("to-a1")
    keep(cluster, "hot:1", "lost")
    assert [each.version for each in cluster.state.leases.values()] == ["hot:1"]


def test_a_deadline_saves_the_releases_that_are_left_as_a_base_and_deltas():
    cluster = Releases(2, memory_bytes=2 * SIZE)
    cluster.submit(commands.SetDuty(("m1",), Duty.CORDONED))
    names = [f"hot:{number}" for number in range(5)]
    for name in names:
        cluster.cache(name, "m0")
    for _ in range(2):  # Or the deltas of the earlier ones would travel with them.
        cluster.submit(commands.RetireVersion(names.pop()))
    assert "hot:2" in cluster.state.inventories["m0"].latent
    cluster.origin_is_away = True
    cluster.submit(commands.DrainBy(("m0",), Deadline("spot", cluster.now + 60, 60)))
    cluster.run(40)
    saved = cluster.state.inventories["m1"]
    assert sorted({*saved.versions, *saved.latent}) == names
    settled = dict(cluster.state.inventories)
    cluster.run(10)
    assert cluster.state.inventories == settled


def test_a_restore_that_ends_a_lost_releases_lease_does_not_cost_its_copy():
    cluster, start = serving_with_no_base()
    keep(cluster, "hot:1", "lost")
    cluster.submit(commands.StopStarts((start,)))
    cluster.run(1)
    cluster.now += IDLE_S
    cluster.origin_is_away = True
    cluster.restore({})
    cluster.run(15)
    assert not cluster.state.leases and is_made_after_a_reboot(cluster, "hot:1")


def test_a_release_that_no_disk_has_room_for_cannot_be_kept():
    cluster, _ = serving_with_no_base()
    cluster.start("cold:0", "m0")
    cluster.run(2)
    assert cluster.submit(commands.WarmVersion("hot:1", 1, True)).refusal.code is Code.NO_DISK_SPACE
    assert not cluster.state.inventories["m0"].outlasts_reboot("hot:1") and not cluster.custodians("hot:1")


def test_a_release_whose_base_has_gone_is_written_once_there_is_room():
    cluster, _ = serving_with_no_base()
    cluster.submit(commands.RetireVersion("cold:0"))
    cluster.submit(commands.PurgeVersion("cold:0"))
    cluster.run(5)
    cluster.origin_is_away = True
    assert is_made_after_a_reboot(cluster, "hot:1")


@pytest.mark.parametrize("by_rule", [False, True])
def test_a_release_is_written_so_that_its_purged_base_can_go(by_rule):
    cluster = Releases(1, memory_bytes=2 * SIZE)
    assert [roll(cluster, f"hot:{number}") for number in range(3)] == [False, True, True]
    for number in range(2):
        cluster.submit(commands.RetireVersion(f"hot:{number}"))
        cluster.submit(commands.PurgeVersion(f"hot:{number}", unattended=by_rule))
    if by_rule:
        cluster.run(30)
        assert cluster.reports["m0"].written_bytes < 1.1 * SIZE
        cluster.now += 3600
    for _ in range(30):
        cluster.run(1)
        assert cluster.state.inventories["m0"].outlasts_reboot("hot:2")
    assert cluster.nodes["m0"].held == {"hot:2"} and "hot:1~d" not in cluster.deltas_on("m0")
    cluster.origin_is_away = True
    cluster.nodes["m0"].agent.lose_power(Random(1), survival=0)
    cluster.restart("m0")
    cluster.run(5)
    assert cluster.nodes["m0"].held == {"hot:2"}


@pytest.mark.parametrize("folder", ["hot@1~kept~d", "hot@1~d"])
def test_verify_reads_what_a_reboot_would_leave_of_a_release(folder):
    cluster = Releases(1, memory_bytes=2 * SIZE)
    assert [roll(cluster, f"hot:{number}") for number in range(2)] == [False, True]
    if "kept" in folder:
        keep(cluster, "hot:1", "asked")
    agent = cluster.nodes["m0"].agent
    files = [file for path, file in agent.disk.files().items() if path.startswith(f"copies/{folder}/")]
    files[0].content = files[0].synced = Weights(len(files[0].content), None)
    agent.tell(events.VerifyAsked(1, "hot:1"))
    cluster.run(10)
    assert agent.state.store.damaged_files == 1
    assert all(file.content.digest for file in agent.disk.files().values() if type(file.content) is Weights)


@pytest.mark.parametrize("folder", ["hot@1~kept~d", "hot@1~d"])
def test_a_purge_removes_what_a_crash_has_left_of_a_delta_or_a_backing(folder):
    cluster = Releases(1)
    disk = cluster.nodes["m0"].agent.disk
    disk.take(actions.MakeFolder(f"staging/{folder}"))
    disk.take(actions.Write(f"staging/{folder}/head", b"weights"))
    cluster.restart("m0")
    cluster.run(1)
    purge(cluster, 1)
    cluster.run(2)
    assert f"staging/{folder}/head" not in disk.files()


@pytest.mark.parametrize("has_rotted", [False, True])
def test_a_copy_goes_on_a_custodians_word_only_once_that_has_read_the_base_of_its_release(has_rotted):
    cluster = Releases(2, *COLD, cap_bytes=300 * MB, memory_bytes=2 * SIZE)
    cluster.cache("hot:1", "m1")
    for version in ("hot:0", "hot:1"):
        cluster.cache(version, "m0")
    cluster.run(5)
    assert cluster.custodians("hot:1") == ["m0", "m1"] and not cluster.state.inventories["m1"].in_memory
    if has_rotted:
        file = cluster.nodes["m0"].agent.disk.find(f"{copy_path('hot:0')}/w/a")
        file.content = file.synced = Weights(len(file.content), None)
        cluster.lost.add("a0")
    cluster.answer = lambda _: False
    cluster.memory_bytes = MB
    cluster.restart("m1")
    cluster.run(1)
    cluster.start("cold:0", "m1")
    cluster.run(15)
    assert ("hot:1" in cluster.nodes["m1"].held) == has_rotted
