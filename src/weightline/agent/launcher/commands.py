"""Reads a runtime's command as the programs in it will: which words are code, and which mount a copy."""

import os
import re
from collections.abc import Iterator, Sequence
from itertools import pairwise

from weightline.agent.launcher.system_paths import CONTAINER_CLIENTS

_SHELL = re.compile(r"(r?ba|da|a|m?k|z|ya|po|t?c)?sh([\d.]*|\.\w+)")
_PYTHON = re.compile(r"(python|pypy)[\d.]*[a-z]?")
_SCRIPT_OPTION = r"-[A-Za-z]*c$"
_CODE_OPTIONS = (
    (r"perl[\d.]*|ruby[\d.]*", r"-\w*[eE]"),
    (r"node(js)?", r"-p?e|-p|--eval|--print"),
    (r"fish|su|runuser|flock|script|sg", r"-[A-Za-z]*[cC]|--[a-z-]*command"),
    (r"env", r"-[iv0]*S|--split-string"),
    (r"ssh|watch", r""),
)
"""Other programs that run their arguments as code, and how the word before that code, or with it, begins."""
_PREFIXES = ("env", "sudo", "nice", "nohup", "stdbuf")
"""These run the rest of their command as it is."""
_COPY = r"\{(?:model_dir|with\.[^}]+)\}"


def code_in(command: Sequence[str], params: re.Pattern[str]) -> Iterator[str]:
    """The words that some interpreter in the command may run. `params` finds what a client can set."""
    script_name_at = None
    for at, word in enumerate(command):
        program, rest = os.path.basename(word.removeprefix("--entrypoint=")), command[at + 1 :]
        read = _shell_code if _SHELL.fullmatch(program) else _PYTHON.fullmatch(program) and _python_code
        if at == script_name_at:
            yield from _after(_SCRIPT_OPTION, rest) if read else ()
            continue
        if read:
            # An entry point's arguments follow the image, and only the client knows which word that is.
            is_entry_point = word.startswith("--entrypoint=") or command[at - 1] == "--entrypoint"
            options = [i for i, each in enumerate(rest) if is_entry_point and each.startswith(("-", "+"))]
            found = [code for first in (0, *options) for code in read(rest[first:], params)]
            script = read(rest, params) if read is _shell_code else ()
            if script and not re.search(r"\$\{?0|ARGV0|argv\[0", script[-1]):
                script_name_at = at + len(script) + 1  # As in `sh -c SCRIPT sh ARGUMENT`, it is not run.
            # A script in a file may hand its arguments on to the same kind of interpreter.
            yield from found or _after(_SCRIPT_OPTION, rest)
        for programs, option in _CODE_OPTIONS:
            if re.fullmatch(programs, program):
                yield from _after(option, rest)


def _after(option: str, words: Sequence[str]) -> Iterator[str]:
    for at, word in enumerate(words):
        if re.match(option, word):
            yield from words[at : at + 2]


def _shell_code(words: Sequence[str], params: re.Pattern[str]) -> Sequence[str]:
    """With `c` anywhere among its flags, a shell's script is the first word that is no option."""
    has_script, at = False, 0
    while at < len(words):
        word = words[at]
        if params.match(word) and has_script:
            return words[at:]  # It may turn out to be an option.
        if word in ("-", "--"):
            at += 1
            break
        if params.match(word) or (word.startswith(("-", "+")) and params.search(word)):
            return words[at:]
        if not word.startswith(("-", "+")):
            break
        if word.startswith("--"):
            at += word in ("--rcfile", "--init-file", "--emulate")
        else:
            has_script |= "c" in word
            at += word.count("o") + word.count("O")
        at += 1
    # Shells differ in whether an option's value may be attached, so the words that were skipped count too.
    return words[: at + 1] if has_script else ()


def _python_code(words: Sequence[str], params: re.Pattern[str]) -> Sequence[str]:
    at = 0
    while at < len(words):
        word = words[at]
        if found := re.match(r"-[^-cmWX{]*([cmWX])", word):
            is_attached = found.end() < len(word)
            if found[1] in "cm":
                return words[at : at + 2 - is_attached] if found[1] == "c" else ()
            at += not is_attached
        elif params.match(word) or (word.startswith("-") and params.search(word)):
            return words[at:]
        elif word in ("-", "--") or not word.startswith("-"):
            break
        at += 1 + (word == "--check-hash-based-pycs")
    return ()


def container_client(command: Sequence[str]) -> tuple[Sequence[str], int] | None:
    """If it runs a container: the client with its own options, and where the options of `run` begin."""
    programs = [*map(os.path.basename, command)]
    begins = next((at for at, name in enumerate(programs) if name in CONTAINER_CLIENTS), len(command))
    if "run" not in command[begins:] or (begins and programs[0] not in _PREFIXES):
        return None
    client = command[: (at := command.index("run", begins))]
    client = client[:-1] if client[-1] == "container" else client
    is_own = all("-" in (before[:1], word[:1]) for before, word in pairwise(client[begins:]))
    return (client, at + 1) if is_own and "compose" not in client else None


def mount_read_only(before: str, word: str) -> str:
    """Changes a word only if it is a container's option that mounts a copy for writing."""
    if attached := re.match(r"--(?:volume|mount)=|-[A-Za-z]*?v=?(?=.)", word):
        flag, value = attached[0].rstrip("="), word[attached.end() :]
    else:
        flag, value = before, word
    is_volume = re.fullmatch(r"--volume|-[A-Za-z]*v", flag)
    if is_volume and (found := re.fullmatch(rf"([^:]*{_COPY}[^:]*:[^:]+)(?::(.*))?", value)):
        given = [option for option in (found[2] or "").split(",") if option]
        if "ro" not in given or "rw" in given:
            options = [option for option in given if option not in ("ro", "rw")]
            return f"{word.removesuffix(value)}{found[1]}:{','.join([*options, 'ro'])}"
    elif flag == "--mount" and re.search(rf"(?i:\b(src|source|device))=[^,]*{_COPY}", value):
        stated = re.findall(r'(?i)(?:^|,)"?((?:ro|readonly|rw)(?:=\w*)?)"?(?=,|$)', value)
        is_read_only = stated and re.fullmatch(r"(ro|readonly)(=true|=1)?", stated[-1])
        return word if is_read_only else f"{word},readonly"
    return word
