"""Holds the record of a run to the promises. Each check yields what breaks one."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from bench.fleet.plan import GPUS
from bench.fleet.record import Record
from bench.fleet.scenes import BY_NAME
from bench.fleet.server import GPU_IN_USE, WRONG_BYTES
from bench.fleet.watching import Change
from bench.real_machines.reading import generalised

ANSWER_S = 10.0
_ENDED = ("stopped", "failed", "lost", "refused")
_STAGES = {"queued": 0, "placed": 1, "running": 2, "stopping": 3} | dict.fromkeys(_ENDED, 4)


def servers_find_right_bytes_and_free_gpus(record: Record) -> Iterator[str]:
    for change in record.latest.values():
        exited = change.reason and change.reason["code"] == "server_exited"
        if exited and re.search(rf"\b({WRONG_BYTES}|{GPU_IN_USE})\b", change.reason["message"]):
            yield f"{change.id}: {change.reason['message']}"


def no_start_is_launched_twice(record: Record) -> Iterator[str]:
    messages = (line["message"] for node in record.plan.agents for line in record.log(node.name))
    launches = Counter(message.split()[1] for message in messages if message.startswith("launched "))
    yield from (id for id, count in launches.items() if count > 1)


def no_state_goes_back(record: Record) -> Iterator[str]:
    states: dict[str, str] = {}
    for change in record.changes:
        before = states.get(change.id, "queued")
        if _STAGES[change.state] < _STAGES[before] or (before in _ENDED and change.state != before):
            yield f"{change.id}: {before}, then {change.state}"
        states[change.id] = change.state


def no_gpu_is_booked_twice(record: Record) -> Iterator[str]:
    for change, booked in _bookings(record):
        for other in booked[change.machine].values() if change.state in ("placed", "running") else ():
            if other.id != change.id and other.state != "queued" and set(other.gpus) & set(change.gpus):
                yield f"{change.id} and {other.id}"


def refusals_are_true(record: Record) -> Iterator[str]:
    """Machines that a fault has struck count as full."""
    for change, booked in _bookings(record):
        if change.state == "refused" and (request := record.requests.get(change.id)):
            healthy = (node.name for node in record.plan.agents if not record.is_struck(node.name, change.at))
            taken = {name: sum(len(each.gpus) for each in booked[name].values()) for name in healthy}
            if fitting := [name for name, count in taken.items() if GPUS - count >= request["gpus"]]:
                yield f"{record.scene_at(change.at)}: {change.id} fits on {fitting[0]}: {change.reason}"


def starts_end_only_by_a_stop_or_a_fault(record: Record) -> Iterator[str]:
    stopped_at = {id: line["at"] for line in reversed(record.noted("stops")) for id in line["ids"]}
    for change in record.latest.values():
        is_unasked = not change.deployment and stopped_at.get(change.id, float("inf")) > change.at
        is_struck = bool(change.machine) and record.is_struck(change.machine, change.at)
        scene = BY_NAME.get(record.scene_at(change.at))
        # With no reboot, the next agent knows that its servers have ended, so they fail and are not lost.
        was_killed = is_struck and scene and scene.fault and scene.fault.strike == "kill"
        is_wrong = {
            "stopped": is_unasked,
            "lost": not is_struck,
            "failed": not (was_killed and change.reason and change.reason["code"] == "machine_restarted"),
        }
        if is_wrong.get(change.state):
            yield f"{record.scene_at(change.at)}: {change.id} {change.state}: {change.reason}"


def starts_are_answered_in_time(record: Record) -> Iterator[str]:
    for request in record.noted("requests"):
        if (took_s := request["at"] - request["sent"]) > ANSWER_S:
            yield f"{record.scene_at(request['sent'])}: {request['ids'][0]} after {took_s:.1f} s"


def waiting_starts_move_or_have_a_reason(record: Record) -> Iterator[str]:
    still = {mark[0]: (poll["at"], mark) for poll in record.noted("waiting") for mark in poll["still"]}
    yield from (f"{record.scene_at(at)}: {mark}" for at, mark in still.values())


def no_healthy_machine_is_called_silent(record: Record) -> Iterator[str]:
    logged = (line for node in record.plan.controllers for line in record.log(node.name))
    lines = [*record.noted("absent"), *(line for line in logged if line["message"] == "machines are silent")]
    called = {
        f"{scene}: {machine}"
        for line in lines
        for machine in line["machines"]
        if (scene := record.scene_at(line["at"])) != "-" and not record.is_struck(machine, line["at"])
    }
    yield from sorted(called)


def stores_keep_to_their_caps(record: Record) -> Iterator[str]:
    for line in record.on_machines("stores"):
        if max(line["used_bytes"], default=0) > record.plan.disk_bytes:
            yield f"{record.scene_at(line['at'])}: {max(line['used_bytes'])} bytes"


def verify_finds_all_sound(record: Record) -> Iterator[str]:
    for line in record.noted("verified"):
        yield from (f"{machine} has damage in {versions}" for machine, versions in line["damaged"].items())
        yield from (generalised(message) for message in Counter(line["troubles"]).elements())


def every_scene_ends(record: Record) -> Iterator[str]:
    yield from record.spans.keys() - {line["name"] for line in record.noted("outcomes")}


def the_catalog_is_true_at_the_end(record: Record) -> Iterator[str]:
    """The disks were listed between two dumps, so what differs between those may be either way."""
    dumps = record.noted("dumps")
    disks = {name: disk for line in record.on_machines("disks") for name, disk in line["machines"].items()}
    if len(dumps) < 2 or len(disks) < len(record.plan.agents):
        yield f"only {len(dumps)} dumps and {len(disks)} disks were noted"
        return
    known = {id for id, *_ in dumps[-1]["starts"]}
    yield from (f"{id} was acknowledged, and is unknown" for id in record.requests.keys() - known)
    yield from (f"{id} had no event" for id in record.requests.keys() - record.latest.keys())
    yield from (f"deployment {name} is unsettled" for name in dumps[-1]["unsettled"])
    yield from (f"{name} has wrong bytes of {version}" for name in disks for version in disks[name]["wrong"])
    copies = [{(name, each) for name, held in dump["copies"].items() for each in held} for dump in dumps]
    on_disks = {(name, each) for name, disk in disks.items() for each in disk["right"] + disk["gone"]}
    running = [{(m, first or id) for id, state, m, first in d["starts"] if state == "running"} for d in dumps]
    servers = {(name, id) for name, disk in disks.items() for id in disk["servers"]}
    for kind, (before, after), found in (("copy", copies, on_disks), ("server", running, servers)):
        yield from (f"{kind} {each} is listed, and missing" for each in (before & after) - found)
        yield from (f"{kind} {each} exists, unlisted" for each in found - before - after)


def _bookings(record: Record) -> Iterator[tuple[Change, dict[str | None, dict[str, Change]]]]:
    """Each event, with every machine's live starts before it."""
    booked, places = defaultdict[str | None, dict[str, Change]](dict), dict[str, str | None]()
    for change in record.changes:
        yield change, booked
        booked[places.get(change.id)].pop(change.id, None)
        if change.machine and change.state not in _ENDED:
            booked[change.machine][change.id], places[change.id] = change, change.machine


CHECKS = (
    servers_find_right_bytes_and_free_gpus,
    no_start_is_launched_twice,
    no_state_goes_back,
    no_gpu_is_booked_twice,
    refusals_are_true,
    starts_end_only_by_a_stop_or_a_fault,
    starts_are_answered_in_time,
    waiting_starts_move_or_have_a_reason,
    no_healthy_machine_is_called_silent,
    stores_keep_to_their_caps,
    verify_finds_all_sound,
    every_scene_ends,
    the_catalog_is_true_at_the_end,
)
