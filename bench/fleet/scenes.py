"""The timetable. Every host follows it by its own clock, so none needs to be told when to strike."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from bench.fleet.plan import Plan

ASKED_AFTER_S = 5.0
"""A burst is asked for this long into its scene. Its version is published before."""
STRUCK_AFTER_S = ASKED_AFTER_S + 9.0
CHECKED_AFTER_S = 25.0
"""The disks are listed this long into the last scene, between two listings of the catalog."""


class Fault(NamedTuple):
    strike: str
    mend: str
    """These name methods of `Host`."""
    lasts_s: float
    hosts: tuple[float, float]
    """The shares of the machines' hosts at which the struck ones begin and end."""
    strikes_leader: bool = False

    def machine_hosts(self, plan: Plan) -> list[str]:
        first, last = (share * len(plan.machine_hosts) for share in self.hosts)
        return plan.machine_hosts[int(first) : max(int(first) + 1, round(last))]


class Scene(NamedTuple):
    name: str
    lasts_s: float
    load: str
    """It names a method of `Loads`."""
    arguments: tuple[float, ...] = ()
    fault: Fault | None = None


_LARGEST, _LARGER = 28_000_000, 40_000_000
SCENES = (
    Scene("deploy", 30, "deploy", (0.4,)),
    Scene("calm", 50, "rest"),
    *(Scene(f"burst-{run}", 35, "burst", (300, _LARGEST)) for run in "abc"),
    Scene("free", 45, "burst", (0, _LARGEST)),
    *(Scene(f"ramp-{rate}", 25, "ramp", (rate,)) for rate in (100, 200, 400, 700, 1000)),
    Scene("after-ramp", 15, "rest"),
    Scene("restart", 85, "burst", (600, _LARGER), Fault("kill_agents", "start", 0, (0, 1))),
    Scene("power", 75, "burst", (600, _LARGER), Fault("lose_power", "boot", 10, (0, 0.2))),
    Scene("cut", 100, "burst", (400, _LARGER), Fault("cut_off", "reconnect", 60, (0.67, 1))),
    Scene(
        "killed", 60, "burst", (600, _LARGER), Fault("kill", "start", 30, (0.4, 0.45), strikes_leader=True)
    ),
    Scene("calm-later", 30, "rest"),
    Scene("verify", 110, "verify"),
    Scene("undeploy", 15, "deploy", (0,)),
    Scene("all", 50, "burst", (0, _LARGEST)),
    Scene("redeploy", 25, "deploy", (0.4,)),
    Scene("end", 40, "dump"),
)
BY_NAME = {scene.name: scene for scene in SCENES}


def timetable(at: float, names: Sequence[str]) -> Iterator[tuple[float, Scene]]:
    """When each of these scenes begins. No names stand for all."""
    for name in names or BY_NAME:
        yield at, BY_NAME[name]
        at += BY_NAME[name].lasts_s
