"""Keys last their day, whatever else is sent."""

from types import SimpleNamespace

from msgspec import msgpack

from tests.support.catalog.history import QUOTA_BYTES, Store
from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, publish
from tests.support.paths import REPOSITORY
from weightline.controller.leader.history import BRIEF_S, DAY_S
from weightline.controller.leader.term import Term
from weightline.controller.messages import Submit
from weightline.etcd.supervisor.upkeep import Limits
from weightline.records import keys
from weightline.records.catalog import Change, Fence
from weightline.records.commands import Command, CreateStarts, Outcome, StopStarts
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Request, Start, StartSpec, State, start_id

STOP = StopStarts(version="m:1")
SCALED_DOWN = REPOSITORY / "tests/support/faults/scaled_down"


class Leader:
    """A term's handling of keys, on a catalog in memory. Its scheduler only counts."""

    def __init__(self) -> None:
        self.store, self.applied = Store(), 0

    async def take_over(self) -> "Leader":
        catalog = SimpleNamespace(generation=1, format=2, limits=Limits(), shortage=None)
        clock = SimpleNamespace(now=self.now)
        scheduler = SimpleNamespace(submit=self._apply, state=SimpleNamespace(teams={}, versions={}))
        self._term = Term(Fence("c0", 1, 0), clock, catalog, scheduler, lambda _: None)
        self._term._history = await self.store.new_term(self.store.monotonic_s)
        return self

    def now(self) -> float:
        return 1e9 + self.store.monotonic_s

    async def call(self, *names: str, command: Command = STOP, keyless: bool = False) -> Reason | None:
        changes: list[Change] = []
        await self.wait(2)
        for name in names:
            submit = Submit(0, f"once/{name}", command, 0, keyless)
            outcome = self._term._apply_once(submit, self.store.tables[Request], changes)
        await self.store.write(self._term._history, changes)
        return outcome.refusal

    async def flood(self, keyless: bool) -> Reason | None:
        for batch in range(QUOTA_BYTES // 500_000):
            refusal = await self.call(*(f"{keyless}{batch}-{n}" for n in range(1_000)), keyless=keyless)
        return refusal

    async def wait(self, seconds: float) -> None:
        await self.store.commit(self._term._history, after_s=seconds)

    def _apply(self, *_: object) -> Outcome:
        self.applied += 1
        return Outcome()


async def test_a_flood_of_keys_is_refused_and_no_earlier_call_acts_twice():
    leader = await Leader().take_over()
    await leader.call("first")
    refusal = await leader.flood(keyless=False)
    applied = leader.applied
    await leader.take_over()
    await leader.wait(0.9 * DAY_S)
    assert await leader.call("first") is None and leader.applied == applied
    assert (refusal.code, refusal.cause) == (Code.OVERLOADED, "keys_full")
    assert await leader.call("another") == refusal and leader.applied == applied
    for _ in range(10):
        await leader.wait(0.1 * DAY_S)
    assert await leader.call("another") is None and leader.applied == applied + 1


async def test_calls_that_need_no_lasting_key_go_on_when_there_is_no_room_for_one():
    leader = await Leader().take_over()
    await leader.flood(keyless=False)
    applied, timed = leader.applied, keys.timed(leader.now(), 30, "a")
    assert await leader.call(timed, timed) is None
    assert await leader.call("an agent's", keyless=True) is None
    assert await leader.call("b", command=CreateStarts("b", StartSpec("m:1"), 1)) is None
    assert (await leader.call(keys.timed(leader.now(), 2 * BRIEF_S, "c"))).cause == "keys_full"
    assert leader.applied == applied + 3


async def test_calls_without_keys_take_no_room_from_keys_and_are_kept_only_briefly():
    leader = await Leader().take_over()
    await leader.call("first")
    assert await leader.flood(keyless=True) is None
    assert await leader.call("second") is None
    assert "once/True0-0" in (kept := leader.store.tables[Request])
    await leader.wait(BRIEF_S)
    assert "once/first" in kept and "once/True0-0" not in kept


def test_a_key_keeps_its_refused_starts_in_little_room():
    spec, reason = StartSpec("m:1", labels={"k": "x" * 2_000}), Reason(Code.NO_CAPACITY, "x" * 2_000)
    starts = [
        Start(start_id(1.8e9, 1, n), spec, State.REFUSED if n > 1 else State.QUEUED, 1.8e9, reason=reason)
        for n in range(5_000)
    ]
    request = Request.of("start/key", "", starts, None).shortened()
    assert list(request.refused_starts()) == [start.name for start in starts[2:]]
    assert len(msgpack.encode(request)) < 700


def test_a_key_gives_its_refused_starts_after_a_flood_has_pushed_them_out(up, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(SCALED_DOWN))
    monkeypatch.setenv("FAULT_QUOTA_BYTES", str(128 << 20))
    cluster = up(machines=1, controllers=1)
    publish(cluster, "m:1")
    http, request = Http(cluster), {"version": "m:1", "replicas": 3, "gpus": 8, "key": "mine"}
    queued, *refused = http("POST", "/v1/starts", request).body["items"]
    assert [start["state"] for start in refused] == ["refused"] * 2
    for _ in range(2):
        http("POST", "/v1/starts", {"version": "m:1", "replicas": 1_000, "labels": {"k": "x" * 1_500}})
    eventually(lambda: http("GET", f"/v1/starts/{refused[0]['id']}").status == 404)
    again = http("POST", "/v1/starts", request)
    assert again.status == 200, again.body
    assert (again.body["items"][0]["id"], again.body["items"][1:]) == (queued["id"], refused)


async def test_stops_by_id_go_on_when_keys_are_full_and_timed_ones_take_no_room():
    leader, stop = await Leader().take_over(), StopStarts(("s-0",))
    await leader.call(timed := keys.timed(leader.now(), 30, "a"), command=stop)
    assert leader.store.tables[Request][f"once/{timed}"].brief
    await leader.flood(keyless=False)
    assert await leader.call("plain", command=stop) is None
