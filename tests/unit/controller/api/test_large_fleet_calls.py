"""A call for more machines than one command takes, repeated through controllers of two releases."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from weightline.controller.api import fleet
from weightline.records.commands import SetDuty
from weightline.records.machines import Duty
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import CordonBody

NAMES = tuple(f"m{number}" for number in range(fleet.SLICE + 1))


class Leader:
    """Applies a command once for each key."""

    def __init__(self) -> None:
        self.duties: dict[str, Duty] = {}
        self._used: dict[str, object] = {}
        self.catalog = SimpleNamespace(read=AsyncMock(return_value={}))

    async def submit(self, command: object, key: str) -> None:
        if key not in self._used and isinstance(command, SetDuty):
            self.duties |= dict.fromkeys(command.machines, command.duty)
        if self._used.setdefault(key, command) != command:
            raise WeightlineError(Code.KEY_CONFLICT, "this key was already used")

    async def cordon(self, names: tuple[str, ...], key: str, known: tuple[str, ...] = NAMES) -> None:
        def machine(name: str) -> None:
            if name not in known:
                raise WeightlineError(Code.UNKNOWN_MACHINE, name)

        api = SimpleNamespace(core=self, machine=machine, catch_up=AsyncMock(), pacer=AsyncMock())
        await fleet.cordon(api, CordonBody(names), key)

    async def cordon_as_0_5_0(self, names: tuple[str, ...], key: str) -> None:
        for first in range(0, len(names), 100):
            await self.submit(SetDuty(names[first : first + 100], Duty.CORDONED), f"{key}/{first}")


@pytest.mark.parametrize("calls", [("cordon", "cordon_as_0_5_0"), ("cordon_as_0_5_0", "cordon")])
async def test_a_late_copy_does_not_undo_a_later_call(calls: tuple[str, str]) -> None:
    leader = Leader()
    await getattr(leader, calls[0])(NAMES, "key")
    assert leader.duties == dict.fromkeys(NAMES, Duty.CORDONED)
    await leader.submit(SetDuty(NAMES, Duty.ACTIVE), "later")
    await getattr(leader, calls[1])(NAMES, "key")
    assert leader.duties == dict.fromkeys(NAMES, Duty.ACTIVE)


async def test_a_refusal_also_holds_for_a_copy_at_an_older_controller() -> None:
    leader = Leader()
    with pytest.raises(WeightlineError, match="m0"):
        await leader.cordon(NAMES, "key", known=())
    with pytest.raises(WeightlineError, match="already used"):
        await leader.cordon_as_0_5_0(NAMES, "key")
    assert not leader.duties


@pytest.mark.parametrize("bodies", [(NAMES, NAMES[:1]), (NAMES[:1], NAMES)])
async def test_a_small_call_and_a_large_one_cannot_share_a_key(bodies: tuple[tuple[str, ...], ...]) -> None:
    leader = Leader()
    await leader.cordon(bodies[0], "key")
    with pytest.raises(WeightlineError, match="already used"):
        await leader.cordon(bodies[1], "key")
