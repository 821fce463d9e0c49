"""An agent's fetch from an origin that misbehaves in the middle of a file."""

from collections.abc import AsyncIterator, Iterable
from itertools import repeat
from pathlib import Path

import pytest

from tests.support.origin.stand_in import noise
from tests.support.transfer.rig import Rig, transfer_rig, until
from weightline.origin.hedging import Hedger
from weightline.origin.http_server import Reply, Request
from weightline.origin.server import StandIn, range_in
from weightline.records.plans import FetchPlan
from weightline.records.reasons import Code
from weightline.transfer.stripe_machine import StripeMachine

SIZE = 12_000_000
DROP, WHOLE = "drop the connection", "ignore the range"


@pytest.fixture
async def rig(tmp_path: Path) -> AsyncIterator[Rig]:
    async with transfer_rig(tmp_path) as rig:
        yield rig


class Mischief:
    """Answers the requests for the byte at 40% of the file with these faults, one each, and then properly."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, faults: Iterable[str | int]) -> None:
        self.left = iter(faults)
        self.starts: list[int] = []
        get, spot = StandIn._get, int(0.4 * SIZE)

        def misbehave(stand_in: StandIn, request: Request, key: str) -> Reply | None:
            if "/data/" not in key or request.command != "GET":
                return get(stand_in, request, key)
            start, stop = range_in(request.headers["range"], SIZE)
            self.starts.append(start)
            fault = next(self.left, None) if start <= spot < stop else None
            if isinstance(fault, int):
                return Reply(fault, b"!" * (stop - start))
            if fault == WHOLE:
                del request.headers["range"]
            elif fault == DROP:
                cut_at[request] = spot
            return get(stand_in, request, key)

        send, cut_at = StandIn._send, {}

        def send_until_cut(stand_in, request, key, descriptor, at, end) -> None:
            cut = cut_at.pop(request, None)
            send(stand_in, request, key, descriptor, at, cut or end)
            if cut:
                raise EOFError

        # On a busy machine a late reply is rightly asked for again, which `starts` would count as a restart.
        monkeypatch.setattr(Hedger, "first", lambda _, request, *sizes: request())
        monkeypatch.setattr(StandIn, "_get", misbehave)
        monkeypatch.setattr(StandIn, "_send", send_until_cut)


@pytest.mark.parametrize("faults", [[DROP, WHOLE], [429, 503, 403]], ids=str)
async def test_the_fetch_ends_with_the_right_bytes_and_keeps_what_it_had(rig, monkeypatch, faults):
    model = await rig.publish({"w": noise(SIZE)})
    mischief = Mischief(monkeypatch, faults)
    await (await rig.machine()).get(model, FetchPlan())
    assert not list(mischief.left)
    assert mischief.starts.count(0) == 1


@pytest.mark.parametrize("faults", [[503] * 5, [DROP]], ids=str)
async def test_a_fault_in_one_range_costs_no_other(rig, monkeypatch, faults):
    monkeypatch.setattr("weightline.origin.bucket._NODE_PATIENCE_S", 60.0)
    given_up = []
    leave = StripeMachine._leave_origin
    monkeypatch.setattr(
        StripeMachine, "_leave_origin", lambda *given: (given_up.append(given), leave(*given))
    )
    model = await rig.publish({"w": noise(SIZE)})
    mischief = Mischief(monkeypatch, faults)
    await (await rig.machine()).get(model, FetchPlan())
    assert not list(mischief.left) and not given_up


async def test_a_lasting_refusal_is_explained_and_the_fetch_goes_on_once_it_ends(rig, monkeypatch):
    model = await rig.publish({"w": noise(SIZE)})
    mischief = Mischief(monkeypatch, repeat(403))
    machine = await rig.machine()
    fetch = machine.fetch(model, FetchPlan())
    await until(lambda: (reason := fetch.work().reason) and "403" in reason.message)
    assert fetch.work().reason.code is Code.ORIGIN_UNAVAILABLE
    mischief.left = iter(())
    await machine.finish(fetch, model)
    assert mischief.starts.count(0) == 1
