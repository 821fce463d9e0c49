"""After a restore, nothing is compared across generations, and nothing said under the new one is lost."""

from types import SimpleNamespace

import pytest

from weightline.controller.health import BEHIND_S, Health
from weightline.controller.messages import AgentNews
from weightline.controller.sessions.relay import Relay
from weightline.policy.telemetry import FAILOVER_S, Telemetry
from weightline.records.machines import Inventory
from weightline.records.reports import Presence, Report

OLD, NEW = 100, 200


@pytest.mark.parametrize(
    ("generation", "revision", "loaded", "fit"),
    [
        (OLD, 9_000, True, True),
        (NEW, 9_000, False, True),
        (NEW, 9_000, True, False),
        (NEW + 1, 1, True, False),
    ],
)
def test_an_image_is_behind_only_a_loaded_one_that_is_further_on(generation, revision, loaded, fit):
    clock = SimpleNamespace(awake_s=0.0, stretch=1.0, monotonic=lambda: 0.0)
    catalog = SimpleNamespace(generation=NEW, revision=7, fence=None, loaded=True, slow=())
    catalog.members, catalog.replica = [SimpleNamespace(name="c1")], SimpleNamespace(is_passed_over=False)
    pulse = SimpleNamespace(revision=revision, loaded=loaded, replica=SimpleNamespace(generation=generation))
    mesh = SimpleNamespace(name="c0", pulses={"c1": pulse}, hears=lambda _: True, unheard_by_s=lambda _: 0.0)
    health = Health(clock, catalog, mesh)
    for clock.awake_s in (0.0, 2 * BEHIND_S):
        health.tick()
    assert health.fit is fit


class Link:
    """Two controllers' relays. `first` serves the machine, and redials whenever `last` hangs up."""

    def __init__(self) -> None:
        clock = SimpleNamespace(listening_s=0.0, monotonic=lambda: 0.0)
        self.seen, self.hung_up = Telemetry(), False
        self.first = Relay(
            clock, SimpleNamespace(name="c0", send=self._send, hang_up=lambda: None), Telemetry()
        )
        self.last = Relay(clock, SimpleNamespace(name="c1", hang_up=self._hang_up), self.seen)
        for relay in (self.first, self.last):
            relay.begin_generation(OLD)

    def say(self, generation: int, incarnation: int) -> None:
        for relay in (self.first, self.last):
            relay.receive("c0", news(generation, incarnation))

    def redial(self) -> None:
        if self.hung_up:
            self.first.introduce("c1")

    def _send(self, _: str, message: AgentNews) -> None:
        self.last.receive("c0", message)

    def _hang_up(self) -> None:
        self.hung_up = True


def news(generation: int, incarnation: int) -> AgentNews:
    inventory, report = Inventory("m", incarnation, 1, (), "/w"), Report("m", incarnation, 2, generation, 5)
    return AgentNews(arrived=("m",), inventories=(inventory,), reports=(report,), generation=generation)


def test_the_controller_that_loads_last_learns_what_agents_have_said_already():
    link = Link()
    link.say(OLD, 9_000)
    link.first.begin_generation(NEW)
    link.say(NEW, 3)
    link.last.begin_generation(NEW)
    link.redial()
    link.last.receive("one that was paused", news(OLD, 9_000))
    assert (link.seen.reports["m"].incarnation, link.seen.inventories["m"].incarnation) == (3, 3)


def test_a_machine_that_enrolled_since_the_backup_stays_heard():
    telemetry = Telemetry()
    telemetry.set_relaying("c0", True, 0.0)
    telemetry.claim("c0", ["m"])
    telemetry.forget("m")
    telemetry.expect("m", 0.0)
    telemetry.tick(2 * FAILOVER_S)
    assert telemetry.presence("m") is Presence.HEARD
