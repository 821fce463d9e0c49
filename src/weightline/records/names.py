"""What versions, machines, racks and deployments may be called."""

import re

from weightline.records.reasons import Code, WeightlineError

MAX_VERSION_LENGTH = 200
MAX_NAME_LENGTH = 64
"""A machine's name is its certificate's common name, which holds no more."""
PART_MARK = "~"
"""No version's name has it, and it means nothing within a path, a URL or a mount's options."""
_DELTA = f"{PART_MARK}d"

_WORD = r"[A-Za-z0-9_][A-Za-z0-9._-]*"
_NAME = re.compile(_WORD)
_VERSION = re.compile(rf"{_WORD}(?:/{_WORD})*:{_WORD}")
_WORD_RULE = "letters, digits, '.', '_' and '-', not beginning with '.' or '-'"


def check_version(name: str) -> None:
    if len(name) > MAX_VERSION_LENGTH:
        problem = f"it is longer than {MAX_VERSION_LENGTH} characters"
    elif _VERSION.fullmatch(name):
        return
    elif _VERSION.fullmatch(f"{name}:v1"):
        problem = f"it has no tag; write NAME:TAG, such as {name}:v1"
    else:
        problem = f"write NAME:TAG, such as meta/llama-3.1:v1, each part of {_WORD_RULE}"
    raise WeightlineError(Code.BAD_REQUEST, f"{shown(name)} is not a version name: {problem}")


def check_model(name: str) -> None:
    if len(name) > MAX_VERSION_LENGTH or not _VERSION.fullmatch(f"{name}:v1"):
        problem = "leave out the tag" if ":" in name else f"each part must be of {_WORD_RULE}"
        raise WeightlineError(Code.BAD_REQUEST, f"{shown(name)} is not the NAME of a NAME:TAG: {problem}")


def copy_name(version: str, part: int | None) -> str:
    """What a machine's copy is called: as its version, or `NAME:TAG~RANK` if it is one rank's part."""
    return version if part is None else f"{version}{PART_MARK}{part}"


def version_of(copy: str) -> str:
    return copy.partition(PART_MARK)[0]


def model_of(version: str) -> str:
    """Its name without the tag."""
    return version.rpartition(":")[0]


def part_of(copy: str) -> int | None:
    """The rank, if the copy is not whole."""
    rank = copy.partition(PART_MARK)[2]
    return int(rank) if rank.isdecimal() else None


def delta_name(copy: str) -> str:
    """What the delta that rebuilds a version, a part or a share is called."""
    return copy + _DELTA


def is_delta(name: str) -> bool:
    return name.endswith(_DELTA)


def target_of(delta: str) -> str:
    return delta.removesuffix(_DELTA)


def check_name(kind: str, name: str) -> None:
    if len(name) > MAX_NAME_LENGTH or not _NAME.fullmatch(name):
        raise WeightlineError(
            Code.BAD_REQUEST,
            f"{shown(name)} is not a {kind} name: use 1 to {MAX_NAME_LENGTH} {_WORD_RULE}",
        )


def check_deployment(name: str) -> None:
    """It may begin with a team's name and a slash."""
    if not all(len(part) <= MAX_NAME_LENGTH and _NAME.fullmatch(part) for part in name.split("/", 1)):
        rule = f"use 1 to {MAX_NAME_LENGTH} {_WORD_RULE}, after TEAM/ if a team is to own it"
        raise WeightlineError(Code.BAD_REQUEST, f"{shown(name)} is not a deployment name: {rule}")


def check_attachment(name: str) -> None:
    if len(name) > MAX_VERSION_LENGTH or not all(map(_NAME.fullmatch, name.split("/"))):
        rule = f"use 1 to {MAX_VERSION_LENGTH} {_WORD_RULE}, with '/' between parts"
        raise WeightlineError(Code.BAD_REQUEST, f"{shown(name)} cannot name an attachment: {rule}")


def shown(text: str) -> str:
    """A user's text in a message: quoted, on one line and of bounded length."""
    return repr(text if len(text) <= 240 else text[:240] + "...")
