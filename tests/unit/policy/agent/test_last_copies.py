"""A copy that no orders mark as evictable may be the last, and goes only once the origin has been read."""

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.fake_disk import Weights
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import events, last_copies, layout
from weightline.records.custody import CustodyOrders
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase

OLD, NEWER, WANTED = (manifest_of(f"{name}:1", **{name: 400 * MB}) for name in ("old", "newer", "wanted"))


@pytest.fixture
def asked():
    return []


@pytest.fixture
def scene(asked):
    """Its disk is full, and the origin answers only when a test says so."""
    scene = Scene()
    scene.cache(OLD, NEWER)
    scene.agent.look_elsewhere = asked.append
    return scene


def answer(scene: Scene, version: str, **findings: object) -> None:
    scene.agent.tell(events.LookedElsewhere(version, **findings))
    scene.settle()


def pass_time(scene: Scene, seconds: float) -> None:
    scene.wait(seconds)
    scene.settle()


def test_it_stays_until_the_origin_has_answered(scene, asked):
    start = scene.queue(WANTED)
    pass_time(scene, 1)
    assert (asked, scene.inventory) == (["old:1"], ("newer:1", "old:1"))
    answer(scene, "old:1")
    assert (scene.phase(start), scene.inventory) == (Phase.PINNED, ("newer:1", "wanted:1"))


def test_an_answer_is_as_old_as_its_first_look_at_a_file(scene):
    scene.queue(WANTED)
    scene.settle()
    answer(scene, "old:1", age_s=10.0)
    assert "old:1" in scene.inventory


@pytest.mark.parametrize("who", ["the same start", "a later start"])
def test_a_proof_that_looks_have_renewed_counts_only_for_the_start_that_it_was_made_for(scene, asked, who):
    scene.queue(manifest_of("huge:1", huge=900 * MB))
    scene.settle()
    for _ in range(4):
        answer(scene, "old:1")
        scene.agent.tell(events.Confirming("newer:1", len(asked) * 1000 * MB))
        pass_time(scene, last_copies.CONFIRMED_FOR_S)
        assert "old:1" in scene.agent.only_looked_for
    answer(scene, "old:1")
    if who == "the same start":
        answer(scene, "newer:1")
        assert scene.inventory == ("huge:1",)
    else:
        scene.queue(WANTED)
        pass_time(scene, 1)
        assert "old:1" in scene.inventory and not (scene.agent.only_looked_for or scene.agent.called_off)
        answer(scene, "old:1")
        assert "old:1" not in scene.inventory


def test_what_the_origin_has_lost_is_kept_and_reported(scene):
    scene.queue(WANTED)
    scene.settle()
    answer(scene, "old:1", lost=("old",))
    answer(scene, "newer:1")
    assert (scene.inventory, scene.report.lost_at_origin) == (("old:1", "wanted:1"), ("old:1",))


def test_while_the_origin_is_silent_another_copy_goes(scene):
    scene.queue(WANTED)
    pass_time(scene, 2)
    answer(scene, "newer:1")
    assert scene.inventory == ("old:1", "wanted:1")


def test_a_start_that_only_last_copies_could_make_room_for_says_why_it_waits(scene, asked):
    start = scene.queue(WANTED)
    scene.settle()
    answer(scene, "old:1", problem="it answered 403")
    (work,) = scene.report.work
    assert (work.version, work.reason.code) == ("wanted:1", Code.ORIGIN_UNAVAILABLE)
    assert "last copy" in work.reason.message and "403" in work.reason.message
    answer(scene, "newer:1", problem="it does not answer")
    pass_time(scene, 1)
    assert asked == ["old:1", "newer:1", "old:1"]
    answer(scene, "old:1")
    assert (scene.phase(start), scene.report.work) == (Phase.PINNED, ())


def test_an_old_confirmation_does_not_count(scene, asked):
    start = scene.queue(WANTED)
    scene.settle()
    scene.drop(start)
    answer(scene, "old:1")
    pass_time(scene, 11)
    scene.queue(WANTED)
    scene.settle()
    assert (asked, scene.inventory) == (["old:1", "old:1"], ("newer:1", "old:1"))


def test_with_no_guidance_any_copy_may_be_the_last(scene, asked):
    scene.agent.restart()
    scene.agent.tell(events.Welcomed(1, 2))
    scene.settle()
    scene.queue(WANTED)
    pass_time(scene, 9)
    assert asked and scene.inventory == ("newer:1", "old:1")


def test_a_lowered_cap_waits_for_the_origin_too(scene):
    scene.agent.tell(events.CapChanged(600 * MB))
    scene.settle()
    answer(scene, "old:1", lost=("old",))
    assert scene.inventory == ("newer:1", "old:1")
    answer(scene, "newer:1")
    assert scene.inventory == ("old:1",)


def test_a_long_read_shows_as_progress_and_begins_no_read_of_another_last_copy(scene, asked):
    scene.queue(WANTED)
    scene.settle()
    for read in (0, 5, 9):
        scene.agent.tell(events.Confirming("old:1", read))
        pass_time(scene, 2)
    (work,) = scene.report.work
    assert (work.reason.code, work.reason.cause, work.proof_bytes) == (Code.STALLED, "last_copy", 9)
    assert asked == ["old:1"]


@pytest.mark.parametrize("fault", ["repair", "failed repair", "rotten record"])
def test_a_copy_that_is_no_longer_listed_is_guarded_too(asked, fault):
    scene, rare = Scene(), manifest_of("rare:1", base=500 * MB, adapter=100 * MB)
    scene.cache(rare)
    scene.agent.look_elsewhere = asked.append
    if fault == "rotten record":
        scene.agent.disk.write(layout.manifest_path("rare:1"), b"rot")
        scene.crash()
        scene.settle()
    else:
        scene.agent.corrupt("base")
        scene.agent.fetch_error = Reason(Code.ORIGIN_UNAVAILABLE, "away") if fault != "repair" else None
        scene.agent.tell(events.VerifyAsked(1, None))
        scene.settle(lambda: scene.agent.read_chores() + scene.agent.disk_chores())
        if fault == "failed repair":
            scene.settle()
    assert (scene.inventory, scene.report.remains) == ((), ("rare:1",))
    start = scene.queue(WANTED)
    scene.settle(scene.agent.disk_chores)
    assert asked == ["rare:1"]
    scene.agent.tell(events.LookedElsewhere("rare:1", ("adapter",), saved=rare))
    scene.agent.fetch_error = None
    scene.settle()
    assert scene.holding(start).reason.code is Code.NO_DISK_SPACE
    assert scene.inventory == (() if fault == "failed repair" else ("rare:1",))
    scene.run(rare)
    assert scene.agent.fetched.count("adapter") == 1


def test_copies_that_share_a_damaged_file_are_repaired_in_its_place(asked):
    scene = Scene()
    pair = [manifest_of(f"{name}:1", base=400 * MB, more=200 * MB, **{name: 150 * MB}) for name in "ab"]
    scene.cache(*pair)
    scene.agent.look_elsewhere, scene.agent.fetched = asked.append, []
    scene.agent.corrupt("base")
    scene.run(pair[0])
    assert (asked, scene.inventory, scene.agent.fetched) == ([], ("a:1", "b:1"), ["base"])


def test_a_leftover_keeps_its_file_rather_than_link_to_one_that_may_never_come():
    scene = Scene(2000 * MB)
    rare, other = (manifest_of(f"{name}:1", base=400 * MB, **{name: MB}) for name in ("rare", "other"))
    scene.cache(rare)
    scene.agent.disk.write(layout.manifest_path("rare:1"), b"rot")
    scene.crash()
    scene.agent.fetch_error = Reason(Code.ORIGIN_CHANGED, "'w/base' is gone at the origin")
    scene.queue(other)
    start = scene.queue(rare)
    scene.settle()
    assert scene.phase(start) is Phase.PINNED


@pytest.mark.parametrize("leftovers", [1, 2, 5])
def test_the_room_of_a_leftovers_file_goes_to_nobody_if_its_twin_is_rotten(leftovers, asked):
    scene = Scene((400 * leftovers + 600) * MB)
    first, *rare = (manifest_of(f"m:{n}", base=400 * MB, **{f"own{n}": MB}) for n in range(leftovers + 1))
    for manifest in rare:
        scene.cache(manifest)
        scene.agent.disk.write(layout.manifest_path(manifest.version), b"rot")
        scene.crash()
    scene.run(first)
    scene.agent.look_elsewhere = asked.append
    twin = scene.agent.disk.find(f"{layout.copy_path(first.version)}/w/base")
    twin.content = twin.synced = Weights(400 * MB, None)
    scene.agent.fetched.clear()
    starts = [scene.queue(manifest) for manifest in rare]
    scene.queue(manifest_of("other:1", other=500 * MB))
    # The fake agent checks the cap at every step.
    scene.settle(lambda: [*scene.agent.disk_chores(), *scene.agent.fetch_chores()])
    scene.settle()
    assert {*map(scene.phase, starts)} == {Phase.PINNED} and "base" not in scene.agent.fetched


def test_a_file_that_any_fetch_finds_changed_at_the_origin_is_reported():
    scene = Scene()
    scene.agent.fetch_error = Reason(Code.ORIGIN_CHANGED, "'w/b' has changed at the origin")
    scene.want(manifest_of("m:1", a=MB, b=MB))
    scene.settle()
    scene.want()
    assert scene.report.lost_files == ("b",)


def test_a_question_names_the_files_that_a_fetch_has_found_damaged(scene):
    scene.agent.state.store.last_copies.found_lost(["old", "other"], scene.agent.clock())
    scene.queue(WANTED)
    scene.settle()
    assert scene.agent.state.store.last_copies._checks["old:1"].asked.doubted == ("old",)


def test_hundreds_of_victims_are_asked_about_in_parts_and_their_answers_share_a_step(asked, monkeypatch):
    monkeypatch.setattr(last_copies, "ASKED_AT_ONCE", 10, raising=False)
    scene, steps = Scene(), []
    scene.cache(*(manifest_of(f"small{n}:1", **{f"w{n}": 30 * MB}) for n in range(30)))
    scene.agent.look_elsewhere = asked.append
    scene.queue(manifest_of("large:1", large=950 * MB))
    pass_time(scene, 1)
    assert len(asked) == 10
    pass_time(scene, 2)
    assert len(asked) == 20
    monkeypatch.setattr(scene.agent.state.store, "advance", lambda *_: steps.append(1))
    news = [kind(version) for version in asked for kind in (events.Confirming, events.LookedElsewhere)]
    scene.agent.state.handle_all(news, scene.agent.clock())
    assert len(steps) == 1


def test_victims_that_are_confirmed_one_after_another_all_go(asked):
    scene = Scene()
    scene.cache(*(manifest_of(f"small{n}:1", **{f"w{n}": 90 * MB}) for n in range(10)))
    scene.agent.look_elsewhere = asked.append
    start = scene.queue(manifest_of("large:1", large=900 * MB))
    for _ in range(16):  # None goes until each has been confirmed once.
        if asked:
            answer(scene, asked.pop(0))
        pass_time(scene, 3)
    assert scene.phase(start) is Phase.PINNED


@pytest.mark.parametrize("restart", [False, True])
def test_leftovers_that_wait_are_reported_with_their_shared_file_once(asked, restart):
    scene = Scene()
    scene.cache(*(manifest_of(f"{name}:1", base=600 * MB, **{name: 50 * MB}) for name in "abc"))
    scene.agent.look_elsewhere, scene.agent.fetch_error = (
        asked.append,
        Reason(Code.ORIGIN_UNAVAILABLE, "away"),
    )
    scene.agent.corrupt("base")
    scene.agent.tell(events.VerifyAsked(1, None))
    scene.settle()
    if restart:
        scene.crash()
        scene.settle()
    assert asked and scene.agent.disk.used_bytes() <= scene.report.used_bytes < 760 * MB


@pytest.mark.parametrize(("first", "ended"), [("old:1", ["newer:1"]), ("newer:1", ["old:1"])])
def test_a_read_that_no_eviction_needs_ends(scene, asked, first, ended):
    scene.queue(WANTED)
    for version in ("old:1", "newer:1"):
        scene.agent.tell(events.Confirming(version))
        pass_time(scene, 10 if version == "old:1" else 2)
    answer(scene, first)
    assert (asked, scene.agent.called_off) == (["old:1", "newer:1"], ended)


def test_a_victim_that_is_confirmed_early_keeps_the_file_that_the_newcomer_shares(asked):
    scene = Scene()
    kin, wanted = (
        manifest_of(f"{n}:1", base=300 * MB, **{n: s * MB}) for n, s in (("kin", 200), ("new", 650))
    )
    scene.cache(kin, OLD)
    scene.agent.look_elsewhere, scene.agent.fetched = asked.append, []
    start = scene.queue(wanted)
    answer(scene, "kin:1")
    pass_time(scene, 6)
    answer(scene, "old:1")
    assert (scene.phase(start), scene.agent.fetched) == (Phase.PINNED, ["new"])


@pytest.mark.parametrize("protected", [False, True])
def test_a_leftover_waits_for_the_first_guidance_although_it_is_confirmed(protected):
    scene = Scene()
    scene.cache(OLD, NEWER)
    scene.agent.disk.write(layout.manifest_path("old:1"), b"rot")
    scene.agent.restart()
    scene.agent.tell(events.Welcomed(1, 2))
    scene.settle()
    start = scene.queue(WANTED)
    pass_time(scene, 6)
    assert (scene.phase(start), scene.report.remains) == (Phase.WAITING, ("old:1",))
    scene.want(protect=("old:1",) * protected)
    scene.settle()
    assert (scene.phase(start), scene.report.remains) == (Phase.PINNED, ("old:1",) * protected)


def test_a_try_that_repeats_a_failed_read_is_no_progress_until_it_gets_further(asked):
    scene = Scene(500 * MB)
    scene.cache(OLD)
    scene.agent.look_elsewhere = asked.append
    scene.queue(WANTED)

    def shown_after(read: int) -> tuple[Code, int]:
        scene.agent.tell(events.Confirming("old:1", read))
        pass_time(scene, 2)
        (work,) = scene.report.work
        return work.reason.code, work.proof_bytes

    assert shown_after(9) == (Code.STALLED, 9)
    answer(scene, "old:1", problem="it answered 504")
    pass_time(scene, 1)
    assert [*map(shown_after, (5, 9, 10))] == [(Code.ORIGIN_UNAVAILABLE, 0)] * 2 + [(Code.STALLED, 10)]


def test_a_try_that_goes_on_from_a_failed_read_is_progress_at_once(asked):
    scene = Scene(500 * MB)
    scene.cache(OLD)
    scene.agent.look_elsewhere = asked.append
    scene.queue(WANTED)
    scene.agent.tell(events.Confirming("old:1", 9, ranges=3))
    answer(scene, "old:1", problem="it answered 503")
    pass_time(scene, 1)
    scene.agent.tell(events.Confirming("old:1", 1, ranges=4))
    pass_time(scene, 2)
    assert [(work.reason.code, work.proof_bytes) for work in scene.report.work] == [(Code.STALLED, 1)]


@pytest.mark.parametrize("is_repaired", [False, True])
def test_no_start_is_refused_for_a_loss_that_was_found_before_it_came(asked, is_repaired):
    scene = Scene(500 * MB)
    scene.cache(OLD)
    scene.agent.look_elsewhere = asked.append
    for lost in (("old",), () if is_repaired else ("old",)):
        start = scene.queue(WANTED)
        pass_time(scene, 1)
        assert scene.phase(start) is Phase.FETCHING and scene.inventory == ("old:1",)
        answer(scene, "old:1", lost=lost)
        assert scene.phase(start) is (Phase.REJECTED if lost else Phase.PINNED)
        scene.drop(start)
        pass_time(scene, 1)


@pytest.mark.parametrize(("read", "others"), [(50_000, ["newer:1"]), (50 * MB, [])])
def test_another_last_copy_is_asked_about_beside_a_read_that_crawls(scene, asked, read, others):
    scene.queue(WANTED)
    scene.agent.tell(events.Confirming("old:1", read))
    pass_time(scene, 10)
    assert asked == ["old:1", *others]


def test_none_is_asked_about_beside_one_that_waits_in_the_own_origins_queue(scene, asked):
    scene.queue(WANTED)
    scene.agent.tell(events.Confirming("old:1", 50_000, is_hashed=True))
    pass_time(scene, 10)
    assert asked == ["old:1"]


def test_a_marked_copy_stays_if_the_read_of_the_other_victim_finds_rot(scene):
    scene.custody = CustodyOrders(evictable=("newer:1",))
    scene.queue(manifest_of("huge:1", huge=900 * MB))
    pass_time(scene, 1)
    scene.agent.tell(events.Tick(orders_age_s=0.0))
    scene.agent.tell(events.Confirming("old:1", MB, 0))
    answer(scene, "old:1", lost=("old",))
    assert scene.inventory == ("newer:1", "old:1")


def test_so_does_a_copy_whose_own_read_has_ended(scene, asked):
    start = scene.queue(manifest_of("huge:1", huge=900 * MB))
    pass_time(scene, 1)
    answer(scene, "newer:1")
    for step in range(1, 5):
        scene.agent.tell(events.Confirming("old:1", step * 50 * MB))
        pass_time(scene, 2)
    answer(scene, "old:1", lost=("old",))
    assert (scene.phase(start), scene.inventory) == (Phase.REJECTED, ("newer:1", "old:1"))


def test_the_origin_is_not_late_while_a_controller_keeps_its_question_back(asked):
    scene = Scene(500 * MB)
    scene.cache(OLD)
    scene.agent.look_elsewhere = asked.append
    scene.queue(WANTED)
    for _ in range(4):
        pass_time(scene, 1)
        assert not any(work.reason for work in scene.report.work)
        scene.agent.tell(events.Confirming("old:1", awaits_controller=True))
    pass_time(scene, 2)
    assert [work.reason.code for work in scene.report.work] == [Code.ORIGIN_UNAVAILABLE]


@pytest.mark.parametrize("is_guessed", [False, True])
def test_a_fetch_that_only_a_forecast_asks_for_leaves_the_reserve_free(is_guessed):
    scene, small = Scene(), manifest_of("small:1", small=150 * MB)
    scene.custody = CustodyOrders(room_bytes=400 * MB)
    scene.cache(OLD, NEWER)
    scene.want(small, evict=("old:1",), evict_for_warming=1, guessed=("small:1",) * is_guessed)
    scene.settle()
    assert scene.inventory == (("newer:1", "small:1") if is_guessed else ("newer:1", "old:1", "small:1"))
