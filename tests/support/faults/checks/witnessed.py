"""Turns the notes of witness.py into faults."""

import itertools
from collections import defaultdict

from tests.support.faults.record import Entry

GAP_S = 1.0


def witnessed_faults(boots: list[Entry], pulses: list[Entry]) -> list[Entry]:
    """A host is cut off while it and most controllers (c0, c1...) do not hear each other both ways."""
    lives: dict[str, list[Entry]] = defaultdict(list)
    for entry in sorted(boots + pulses, key=lambda entry: entry["at"]):
        lives[entry["node"]].append(entry)
    heard = {(pulse["node"], other, int(pulse["at"])) for pulse in pulses for other in pulse["heard"]}
    awake = {(pulse["node"], int(pulse["at"])) for pulse in pulses}
    controllers = [node for node in lives if node.startswith("c")]

    def cut_off(node: str, second: int) -> bool:
        others = [other for other in controllers if other != node and (other, second) in awake]
        lost = sum(
            (node, other, second) not in heard or (other, node, second) not in heard for other in others
        )
        return (node, second) in awake and lost > len(others) / 2

    faults = []
    for node, life in lives.items():
        for before, after in itertools.pairwise(life):
            if after["kind"] == "boot":
                # The node itself takes a moment longer to start than its witness.
                kill = _fault("kill", node, before["at"], after["at"] + 3)
                faults.append(kill | _surely(before, after) | {"booted": after["at"]})
            elif after["at"] - before["at"] > GAP_S:
                faults.append(_fault("pause", node, before["at"], after["at"]) | _surely(before, after))
        seconds = range(int(life[0]["at"]) + 2, int(life[-1]["at"]) - 2)
        for cut, run in itertools.groupby(seconds, lambda second, node=node: cut_off(node, second)):
            if cut and len(stretch := list(run)) > 1:
                faults.append(_fault("cut", node, stretch[0] - 1, stretch[-1] + 2))
    return faults


def interrupted_faults(begun: list[Entry], finished: list[Entry], boots: list[Entry]) -> list[Entry]:
    """A fault of host.py whose end was never noted lasted until its host started again."""
    ended = {(fault["nodes"][0], fault["action"], fault["began"]) for fault in finished}
    faults = []
    for one in begun:
        node = one["nodes"][0]
        later = [boot["at"] for boot in boots if boot["node"] == node and boot["at"] > one["at"]]
        if later and (node, one["action"], one["began"]) not in ended:
            faults.append(_fault(one["action"], node, one["began"], min(later)))
    return faults


def _surely(before: Entry, after: Entry) -> Entry:
    """When a host was certainly out, between two of its witness's notes."""
    return {"in_effect": before["at"] + GAP_S, "mending": after["at"] - GAP_S}


def _fault(action: str, node: str, began: float, ended: float) -> Entry:
    return {"kind": "fault", "action": action, "nodes": [node], "began": began, "at": ended}
