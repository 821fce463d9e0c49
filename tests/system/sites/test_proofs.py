"""Last copies in a lab of sites: on whose word a site or a guest gives one up."""

import os
from contextlib import suppress
from pathlib import Path

import pytest

from tests.support.clusters.local import eventually, publish, write_model
from tests.support.clusters.sites import await_state, machines_of, refusal_of, run_in
from weightline.client import Client, State, WeightlineError
from weightline.lab.bench.origin_disk import OriginDisk
from weightline.lab.disks import flip_byte
from weightline.origin import layout
from weightline.policy.sites.seniority import seniors
from weightline.records.sites import Site

SITES = ({"name": "a"}, {"name": "b"}, {"name": "g", "guest": True})
MODEL_BYTES = 4_000_000
FULL = {"disk_bytes": round(2.7 * MODEL_BYTES), "memory_bytes": 0}
"""A start must evict before its fetch can end."""


@pytest.fixture(scope="module")
def lab(shared_up):
    lab = shared_up(sites=SITES, machines=1, controllers=1, **FULL)
    for site in "ab":
        await_state(lab, "g", site, "reachable")
    return lab


def use(client: Client, version: str) -> None:
    start = run_in(client, version)
    client.stop([start.id])
    eventually(lambda: client.get_start(start.id).state is State.STOPPED)


def lose_records(lab, version: str) -> None:
    for key, path in OriginDisk(lab.layout.disk("origin")).paths.items():
        if layout.name_hash_in(layout.version_key(version)) in key:
            os.unlink(path)


def test_a_guest_gives_up_what_a_trusted_site_has_proved_and_keeps_what_the_origin_has_lost(lab):
    publish(lab, "lost:1", MODEL_BYTES, allow_guest="g", warm=0)
    with lab.client("g") as guest:
        start = run_in(guest, "lost:1")
        for path in OriginDisk(lab.layout.disk("origin")).weights():
            os.unlink(path)
        guest.stop([start.id])
        for number in range(3):
            publish(lab, f"m:{number}", MODEL_BYTES, allow_guest="g", warm=0)
            use(guest, f"m:{number}")
        eventually(lambda: {copy.version for copy in guest.copies()} == {"lost:1", "m:2"})
        eventually(lambda: guest.get_version("lost:1").origin_broken)

        (machine,) = machines_of(lab, "g")
        eventually(lambda: refusal_of(guest.manage, "forget", machine).cause == "last_copy")
        publish(lab, "lost:1", MODEL_BYTES, allow_guest="g", repair=True)

        def is_forgotten() -> bool:
            try:
                guest.manage("forget", machine)
            except WeightlineError as error:
                assert error.reason.cause in ("last_copy", "last_copy_unchecked"), error
                return False
            return True

        eventually(is_forgotten)


def test_a_guests_silent_machine_is_not_forgotten_while_the_origin_has_unseen_rot(up):
    lab = up(sites=SITES[::2], machines=1, controllers=1)
    await_state(lab, "g", "a", "reachable")
    publish(lab, "m:1", MODEL_BYTES, allow_guest="g", warm=0)
    with lab.client("g") as guest:
        (machine,) = machines_of(lab, "g")
        # With the only gateway paused, it is told to fetch and can never list a copy.
        lab.fault("pause", *machines_of(lab, "a"))
        (start,) = guest.start("m:1")
        assert start.machine == machine
        lab.fault("pause", machine)
        eventually(lambda: guest.get_machine(machine).state == "silent")
        guest.stop([start.id])
        flip_byte(max(OriginDisk(lab.layout.disk("origin")).weights(), key=os.path.getsize))
        eventually(lambda: "may have fetched" in refusal_of(guest.manage, "forget", machine).message)


@pytest.mark.parametrize(("is_away", "has_records"), [(False, True), (True, True), (True, False)])
def test_a_purged_copy_stays_while_it_has_the_last_of_another_sites_files(up, tmp_path, is_away, has_records):
    lab = up(sites=SITES[:2], machines=1, controllers=1)
    await_state(lab, "a", "b", "reachable")
    source = write_model(tmp_path, {"shared.bin": MODEL_BYTES})
    with lab.client("a") as holder, lab.client("b") as other:
        holder.publish("old:1", source, warm=0)
        other.publish("new:1", source, warm=0)
        use(holder, "old:1")
        for path in OriginDisk(lab.layout.disk("origin")).weights():
            os.unlink(path)
        holder.retire("old:1")
        if is_away:
            lab.fault("cut", "site:b")
            await_state(lab, "a", "b", "unreachable")
        if not has_records:
            lose_records(lab, "new:1")
        holder.purge("old:1", force=is_away)
        log = lab.layout.log(*machines_of(lab, "a"))
        eventually(lambda: "keeping the copy of old:1" in log.read_text() or not list(holder.copies()))
        (copy,) = holder.copies(version="old:1")  # The scrub may have had new:1 rescued by now.
        lab.fault("heal", "site:b")
        other.publish("new:1", copy.path, repair=True)
        use(other, "new:1")


def test_a_forced_purge_frees_all_but_what_the_absent_site_may_need(up, tmp_path):
    lab = up(sites=SITES[:2], machines=1, controllers=1)
    await_state(lab, "a", "b", "reachable")
    await_state(lab, "b", "a", "reachable")
    source = write_model(tmp_path, {"shared.bin": MODEL_BYTES})
    with lab.client("a") as holder, lab.client("b") as other:
        holder.publish("old:1", source, warm=0)
        other.publish("new:1", source, warm=0)
        publish(lab, "own:1", MODEL_BYTES, warm=0)
        use(holder, "own:1")
        lab.fault("cut", "site:b")
        await_state(lab, "a", "b", "unreachable")
        for name in ("own:1", "old:1"):
            holder.retire(name, force=True)
        assert holder.purge("own:1", force=True).freed_bytes >= MODEL_BYTES
        eventually(lambda: not list(holder.copies()))

        lose_records(lab, "new:1")
        assert holder.purge("old:1", force=True).freed_bytes == 0
        lab.fault("heal", "site:b")
        use(other, "new:1")


def test_rot_that_one_site_has_found_has_the_others_keep_their_copies(up):
    lab = up(sites=SITES[:2], machines=1, controllers=1)
    publish(lab, "rotten:1", MODEL_BYTES, warm=0)
    with lab.client("a") as holder, lab.client("b") as finder:
        use(holder, "rotten:1")
        flip_byte(max(map(Path, OriginDisk(lab.layout.disk("origin")).weights()), key=os.path.getsize))
        with suppress(WeightlineError):
            finder.verify(version="rotten:1")
        eventually(lambda: any("a copy in site a" in notice for notice in finder.status().notices))
        eventually(lambda: [copy.kept for copy in holder.copies(version="rotten:1")] == [True])


def test_a_senior_whose_copy_has_rotted_does_not_cost_the_junior_its_sound_one(up):
    lab = up(sites=SITES[:2], machines=1, controllers=1, **FULL)
    junior, senior = "ab" if seniors(Site("a"), "both:1", "b") else "ba"
    await_state(lab, junior, senior, "reachable")
    publish(lab, "both:1", MODEL_BYTES, warm=0)
    with lab.client(junior) as lower, lab.client(senior) as upper:
        for client in lower, upper:
            use(client, "both:1")
            eventually(lambda client=client: [copy.custody for copy in client.copies()] == [True])
        for path in OriginDisk(lab.layout.disk("origin")).weights():
            os.unlink(path)
        (rotting,) = upper.copies()
        flip_byte(max(Path(rotting.path).iterdir(), key=os.path.getsize))
        publish(lab, "large:1", 2 * MODEL_BYTES, warm=0)
        lower.start("large:1")
        eventually(lambda: lower.get_version("both:1").origin_broken)
        assert list(lower.copies(version="both:1"))


def test_without_the_origin_only_the_junior_of_two_holders_gives_up_its_last_copy(lab):
    junior, senior = "ab" if seniors(Site("a"), "both:1", "b") else "ba"
    publish(lab, "both:1", MODEL_BYTES, warm=0)
    with lab.client(junior) as lower, lab.client(senior) as upper:
        for client in lower, upper:
            use(client, "both:1")
            eventually(
                lambda client=client: [copy.custody for copy in client.copies(version="both:1")] == [True]
            )
        publish(lab, "large:1", 2 * MODEL_BYTES, warm=0)
        lab.fault("kill", "origin")
        (waiting,), _ = upper.start("large:1"), lower.start("large:1")
        eventually(lambda: not list(lower.copies(version="both:1")))
        eventually(lambda: (reason := upper.get_start(waiting.id).reason) and reason.cause == "last_copy")
        assert list(upper.copies(version="both:1"))
