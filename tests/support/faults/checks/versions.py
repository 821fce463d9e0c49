"""Promise 2: a saved version stays saved, and its name never yields other bytes."""

from collections.abc import Iterator

from tests.support.faults.checks.history import (
    CLOCK_ERROR_S,
    SETTLING_S,
    TRUSTED_FOR_S,
    History,
    Violation,
    by,
    contents,
)
from tests.support.faults.record import Entry

# An eviction that had begun before the damage was found may still finish.
PROTECTED_AFTER_S = 2


def _confirmations(history: History) -> list[Entry]:
    """Each time that a client was told which files a name stands for, earliest first."""
    told = [publish for publish in history.of["publish"] if publish["saved"]]
    for call in history.calls("PUT /v1/versions/", 200):
        told.append({"at": call["at"], "version": call["reply"]["version"], "files": call["body"]["files"]})
    for call in history.calls("PUT /v1/versions/", 200) + history.calls("GET /v1/versions", 200):
        told += [{"at": call["at"], **one} for one in call["reply"].get("items", [call["reply"]])]
    return sorted(told, key=lambda one: one["at"])


def saved_contents(history: History) -> dict[str, dict[str, str]]:
    return {name: contents(told[0]["files"]) for name, told in by(_confirmations(history), "version").items()}


def version_changed(history: History) -> Iterator[Violation]:
    offers = by(history.of["offer"], "version")
    for name, (first, *later) in by(_confirmations(history), "version").items():
        files = contents(first["files"])
        if not any(contents(offer["files"]) == files for offer in offers[name]):
            yield Violation("version_changed", f"{name} has files that nobody published: {files}")
        if other := next((one for one in later if contents(one["files"]) != files), None):
            yield Violation("version_changed", f"{name} was {files} at {first['at']:.2f}, and then {other}")


def version_lost(history: History) -> Iterator[Violation]:
    saved_at = {name: told[0]["at"] for name, told in by(_confirmations(history), "version").items()}
    for call in history.calls("", 404):
        name = (call["body"] or {}).get("version") or call["path"].removeprefix("/v1/versions/").split("/")[0]
        if (
            call["reply"]["reason"]["code"] == "unknown_version"
            and saved_at.get(name, call["at"]) < call["sent"]
        ):
            yield Violation("version_lost", f"saved at {saved_at[name]:.2f}, and then {call}")
    for census in history.of["census"]:
        for name in saved_at.keys() - {version["version"] for version in census["versions"]}:
            yield Violation(
                "version_lost", f"{name}, saved at {saved_at[name]:.2f}, is not listed at the end"
            )


def same_bytes_refused(history: History) -> Iterator[Violation]:
    saved = saved_contents(history)
    for publish in history.of["publish"]:
        if "version_conflict" in publish["output"] and saved.get(publish["version"]) == contents(
            publish["files"]
        ):
            yield Violation("same_bytes_refused", str(publish))


def last_copy_lost(history: History) -> Iterator[Violation]:
    """From when a look at the origin would show damage, or it is known, some machine keeps a copy."""
    lists = history.answers("GET /v1/copies")
    for loss in history.of["origin_loss"]:
        holders: dict[str, float] = {}
        since = loss.get("protected_from", loss["began"]) + PROTECTED_AFTER_S
        for call in lists:
            if since < call["sent"] and call["at"] < loss["at"]:
                now = {one["machine"] for one in call["reply"]["items"] if one["version"] == loss["version"]}
                spared = [
                    name
                    for name, at in holders.items()
                    if not _may_lose(history, name, loss["version"], at, call["at"])
                ]
                if spared and not now and not history.may_be_undone(loss["began"], call["at"]):
                    yield Violation("last_copy_lost", f"{spared} had dropped it by {call['at']:.2f}: {loss}")
                holders = dict.fromkeys(now, call["sent"])


def _may_lose(history: History, machine: str, version: str, begin: float, end: float) -> bool:
    damaged = any(
        one["machine"] == machine
        and begin - TRUSTED_FOR_S <= one["at"] <= end + CLOCK_ERROR_S
        and version in one.get("copies", [version])
        for one in history.of["damage"]
    )
    return (
        damaged
        or history.suffered(machine, begin - SETTLING_S, end, {"wipe", "old_disk", "clone"})
        or history.may_be_dead(machine, begin, end)
    )


CHECKS = [version_changed, version_lost, same_bytes_refused, last_copy_lost]
