"""Gives the container of a `docker run` the limits of a confined server, or says why it cannot have them.

The daemon finds each path on the machine, so the words are judged once a start's params have been filled in.
"""

import csv
import os
import re
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from weightline.agent.launcher.commands import container_client
from weightline.agent.launcher.keeper_record import SCRATCH, SHARED_MEMORY
from weightline.agent.launcher.mount_table import within
from weightline.records.reasons import Code, WeightlineError

_SWITCHES = re.compile(
    r"-[ditPq]+|--(detach|interactive|tty|publish-all|quiet|rm|rmi|init|privileged|read-only(-tmpfs)?|replace"
    r"|no-[a-z]+|oom-kill-disable|sig-proxy|disable-content-trust|use-api-socket|env-host|http-proxy|passwd"
    r"|tls-verify|rootfs|unsetenv-all|insecure-registry)"
)
"""The options of `run` that take no value."""
_LONG_NAMES = {"v": "--volume", "e": "--env"}
_UNCONFINABLE = re.compile(
    r"--privileged=(?!false)|--pid=(host|container:|ns:)|--volumes-from=|--use-api-socket=(?!false)"
    r"|--cap-add=(?i:.*(all|sys_admin|dac_read_search))|--device=/dev(/nvidia\d|(/nvidia-caps)?/?(:|$))"
    r"|--device-cgroup-rule=[ac] (195|\*)|--(volume|mount)=.*(docker|containerd|podman)\.sock"
)
_READ_ONLY = re.compile(r'(?i)[:,]"?(ro|readonly)\b')
_CDI_GPU = "nvidia.com/gpu="
_READ_INSIDE = ("--env", "--entrypoint", "--health-cmd")
"""The container reads these options, and the daemon all others."""


class _Option(NamedTuple):
    name: str
    value: str
    words: tuple[str, ...]


class Limits(NamedTuple):
    """What one container may have."""

    copies: Collection[str]
    cache: str | None
    in_memory: Sequence[str]
    """The folders of the copies in memory, which lie where other programs share theirs."""
    scratch_bytes: int
    gpus: Sequence[str]
    """As the machine calls them."""
    gpus_inside: Sequence[str]


def refuse_unmanaged(command: Sequence[str]) -> None:
    """For a runtime with no `daemon`."""
    if re.search(
        r"""(^|[\s/;&|('"])(docker|nerdctl)( +-\S+( +[^-\s]+)?)* +(container +)?run\b""", " ".join(command)
    ):
        message = (
            "its container would outlive it; begin `command` with the client, or give the runtime a `daemon`"
        )
        raise WeightlineError(Code.BAD_CONFIG, message)


def refuse_climbing(usual: Sequence[str], filled: Sequence[str]) -> None:
    """`usual` has the defaults of the params. A wrapper's daemon too finds other copies beside its own."""
    for before, word in zip(usual, filled, strict=True):
        if _climbs(word) > _climbs(before):
            raise _unsafe(f"a param makes {word!r} lead out of its folder")


def confine(
    fixed: Sequence[str], filled: Sequence[str], inside: Sequence[str], limits: Limits
) -> tuple[list[str], list[str]]:
    """Returns the command to run, and the further paths of the machine that it mounts.

    `fixed` is the same command with a NUL for each param that the start sets, and `inside` is the same with
    the GPUs as the container numbers them. Raises WeightlineError.
    """
    if not (found := container_client(fixed)):
        if any(SCRATCH in word for word in filled):
            message = "a daemon would give all its servers one {scratch_dir}; have the wrapper use --tmpfs"
            raise WeightlineError(Code.BAD_CONFIG, message)
        # A server could leave a link in its cache, and another copy's name may begin with that of its own.
        places = [
            *map(re.escape, limits.copies),
            *(rf"{re.escape(each)}[^\s:,]*" for each in [limits.cache] if each),
        ]
        if any(re.search(f"{place}\0", word) for place in places for word in fixed):
            raise _unsafe("a param may not choose a path in the cache or beside a copy for a daemon")
        return [*filled], []
    at = found[1]
    options, intended = [*_options(filled[at:])], [*_options(fixed[at:])]
    if [(each.name, len(each.words)) for each in options] != [
        (each.name, len(each.words)) for each in intended
    ]:
        raise _unsafe("a param would change which options the container has")
    words, mounted = [*inside[:at]], []
    for option, template in zip(options, intended, strict=True):
        told = tuple(inside[at : (at := at + len(option.words))])
        option = option._replace(words=told) if option.name in _READ_INSIDE else option
        if _UNCONFINABLE.match(f"{option.name}={option.value}"):
            message = f"{' '.join(option.words)} would let the container reach other starts' files or GPUs"
            raise WeightlineError(Code.BAD_CONFIG, f"{message}; remove it from the runtime")
        source, target = _mount_of(option)
        if "\0" in template.value and option.name in ("--volume", "--mount", "--device"):
            _check_chosen_mount(template, option, limits.cache)
        if source and within(source, SCRATCH):
            words += _empty(target, f"exec,mode=1777,size={limits.scratch_bytes}")
        elif any(within(source, copy) for copy in limits.copies) and _READ_ONLY.search(option.value):
            words += option.words
        elif source == SHARED_MEMORY or (option.name, option.value) == ("--ipc", "host"):
            words += option.words
            for folder in (each for each in limits.in_memory if within(each, SHARED_MEMORY)):
                with suppress(FileExistsError):  # The daemon would make it as root.
                    os.mkdir(folder, 0o700)
                cover = _empty((target or SHARED_MEMORY) + folder.removeprefix(SHARED_MEMORY), "ro")
                words += cover if cover[1] not in words else ()
        else:
            words += _with_own_gpus(option, limits)
            mounted += [source] if source and not (limits.cache and within(source, limits.cache)) else []
    if (
        not any(each.name == "--gpus" or each.value.startswith(_CDI_GPU) for each in options)
        or not limits.gpus
    ):
        # CUDA's images ask for all GPUs, and get them where NVIDIA's runtime is the daemon's default.
        words += "--env", f"NVIDIA_VISIBLE_DEVICES={','.join(limits.gpus) or 'void'}"
    return [*words, *inside[at:]], mounted


def _options(words: Sequence[str]) -> Iterator[_Option]:
    """Those before the image."""
    at = 0
    while at < len(words) and (word := words[at]).startswith("-") and word != "--":
        name, equals, value = word.partition("=")
        if not _SWITCHES.fullmatch(name) and (
            short := re.fullmatch(r"-[ditPq]*([^-])(=?)(.*)", word, re.DOTALL)
        ):
            name, equals, value = _LONG_NAMES.get(short[1], f"-{short[1]}"), short[2] or short[3], short[3]
        following = words[at + 1 : at + 2]
        takes_next = not (equals or _SWITCHES.fullmatch(name) or re.match(r"--?[A-Za-z]", "".join(following)))
        value = "".join(following) if takes_next else value
        yield _Option(name, value, tuple(words[at : (at := at + 1 + takes_next)]))


def _fields(value: str) -> dict[str, str]:
    pairs = (field.partition("=") for field in next(csv.reader([value.replace("\n", " ")]), []))
    return {key.lower(): text for key, _, text in pairs}


def _mount_of(option: _Option) -> tuple[str, str]:
    """The path on the machine and the one in the container. The first is empty for a named volume."""
    source = target = ""
    if option.name == "--volume" and ":" in option.value:
        source, target = option.value.split(":")[:2]
    elif option.name == "--mount":
        fields = _fields(option.value)
        source = (
            fields.get("source") or fields.get("src") or fields.get("volume-opt", "").removeprefix("device=")
        )
        target = fields.get("target") or fields.get("dst") or fields.get("destination", "")
    return (os.path.normpath("/" + source.lstrip("/")) if source.startswith("/") else ""), target.rstrip("/")


def _check_chosen_mount(template: _Option, option: _Option, cache: str | None) -> None:
    """A param may choose a name in a folder that the runtime gives, but a cache may hold a server's link."""
    if any(option.value.count(sign) != template.value.count(sign) for sign in ':,="'):
        raise _unsafe(f"a param adds to the settings of the mount {option.value!r}")
    given = _mount_of(template._replace(value=template.value.replace("\0", "\1")))[0]
    source, folder = _mount_of(option)[0], os.path.dirname(given.partition("\1")[0])
    if source != given and (
        len(folder) < 2 or not within(source, folder) or (cache and within(source, cache))
    ):
        raise _unsafe(f"a param may not choose the mount of {source}")
    if option.name == "--device":
        raise _unsafe("a param may not choose a device")


def _with_own_gpus(option: _Option, limits: Limits) -> list[str]:
    """Whichever GPUs an option asks for, it gets the start's."""
    own, variable = ",".join(limits.gpus), option.value.partition("=")[0]
    if option.name == "--gpus":
        kept = [
            f"{key}={text}"
            for key, text in _fields(option.value).items()
            if key in ("capabilities", "driver")
        ]
        fields = (f'"{each}"' if "," in each else each for each in (f"device={own}", *kept))
        return ["--gpus", ",".join(fields)] if own else []
    if option.name == "--device" and option.value.startswith(_CDI_GPU):
        return [word for name in limits.gpus for word in ("--device", _CDI_GPU + name)]
    if option.name == "--env" and variable == "CUDA_VISIBLE_DEVICES":
        return ["--env", f"{variable}={','.join(limits.gpus_inside)}"]
    return [] if option.name == "--env" and variable == "NVIDIA_VISIBLE_DEVICES" else [*option.words]


def _empty(target: str, options: str) -> list[str]:
    return ["--tmpfs", f"{target}:{options}"]


def _climbs(word: str) -> int:
    return re.split(r"""[/:,=\s"']""", word).count("..")


def _unsafe(message: str) -> WeightlineError:
    return WeightlineError(Code.UNKNOWN_PARAM, message, "unsafe_param")
