"""The server commands that a machine offers."""

import hashlib
import logging
import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, field, json
from msgspec.structs import replace

from weightline.agent.launcher.checksum import STARTUP
from weightline.agent.launcher.commands import code_in, container_client, mount_read_only
from weightline.agent.launcher.hooks import (
    HOOK_PLACEHOLDERS,
    HOOK_TOKEN,
    OF_PLACED_STARTS,
    ON_ATTACH,
    ON_DETACH,
    ON_LOAD,
    Hook,
)
from weightline.agent.launcher.keeper_record import SERVER_HOME
from weightline.agent.launcher.mount_table import within
from weightline.agent.launcher.placeholders import PLACEHOLDER, fill, seconds
from weightline.common.config import Config, FilePath, Size, load
from weightline.common.light_python import light_python
from weightline.common.threads import poll
from weightline.policy.agent.events import Loading, Reading
from weightline.records.loads import Ability
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import PIN_RUNTIMES

log = logging.getLogger(__name__)

CHECKSUMS = CHECKSUM, CHECKSUM_PRESTART = "checksum", "checksum-prestart"
PIN_ONLY, PIN_DIRECT = PIN_RUNTIMES
OF_GROUPS = ("rank", "machines", "head_host", "head_port", "hosts")
"""These are variables too."""
HUB_CACHE = "hub_cache"
PLACEHOLDERS = (
    "model_dir",
    HUB_CACHE,
    "scratch_dir",
    "cache_dir",
    "port",
    "host",
    "gpus",
    "gpu_devices",
    "start_id",
    "version",
    "deployment",
    "machine",
    HOOK_TOKEN,
    *OF_GROUPS,
)
WITH, PORT = "with.", "port."
MIN_GRACE_S = 10.0
ATTACH_TIMEOUT_S = 120.0
_NEW_PLACEHOLDERS = {"cache_dir", "gpu_devices", "deployment", HOOK_TOKEN, HUB_CACHE, *OF_GROUPS}
"""Runtimes written for earlier releases may have params of these names, which then take their place."""
_LOOKS_LIKE_PLACEHOLDER = re.compile(r"(?<![${%])\{ *([A-Za-z_][\w. -]*?) *\}")
_LOOK_EVERY_S = 0.5

Text = Annotated[str, Meta(min_length=1)]
Word = str | int | float
Command = Annotated[tuple[Word, ...], Meta(min_length=1)]


class Readiness(Config, kw_only=True):
    """How a runtime's server shows that it is ready: by an HTTP path, or by text in its output."""

    http: Text | None = None
    stdout: Text | None = None
    ranks: Literal["head", "all"] | None = None
    """Which members of a group must show it. By default all print the text, and only rank 0 listens."""

    def __post_init__(self) -> None:
        if self.http and self.stdout:
            raise ValueError("`ready` takes `http` or `stdout`, not both")
        if self.http and not re.fullmatch(r"/[!-~]*", self.http):
            raise ValueError(f'`ready.http` is {self.http!r}; write a path, like "/health"')


class Daemon(Config, kw_only=True):
    """For a command that only asks a daemon to run the server, as `docker run` does."""

    stop: Command
    check: Command | None = None
    """Succeeds and prints nothing once nothing is left. Without it, `stop` must succeed."""


class Runtime(Config, kw_only=True):
    """One table of the runtimes file. docs/reference/runtimes.md explains the keys."""

    command: Command | str
    params: dict[str, Word] = {}
    env: dict[str, Word] = {}
    ready: Readiness = field(default_factory=Readiness)
    """With neither key, a server is ready once its port takes connections, or at once if it has none."""
    ready_timeout: float | str = 900.0
    unhealthy_timeout: float | str = 30.0
    stop_grace: float | str = MIN_GRACE_S
    scratch_bytes: Size = 8 * 1024**3
    expose: tuple[FilePath, ...] = ()
    hide: tuple[FilePath, ...] = ()
    daemon: Daemon | None = None
    inherit_cache: bool = False
    """It spares a new release its compiling. It is off because an engine that caches weights would serve old
    ones; turn it on where each entry's key covers all that it depends on (journal/inherited-caches.md)."""
    direct_io: bool | None = None
    """Whether its servers read past the page cache. Otherwise such reads are held at first.

    False says that it can do without its event loop's io_urings, which would be held too.
    """
    on_attach: Hook | None = None
    on_detach: Hook | None = None
    on_load: Hook | None = None
    prestart: bool = False

    def __post_init__(self) -> None:
        if isinstance(self.command, str):
            raise ValueError('no shell is involved, so write `command` as a list, like ["vllm", "serve"]')
        if min(self.ready_timeout_s, self.unhealthy_timeout_s) <= 0:
            raise ValueError("`ready_timeout` and `unhealthy_timeout` must be above 0")
        if self.stop_grace_s < MIN_GRACE_S:
            raise ValueError(f"`stop_grace` must be at least {MIN_GRACE_S:g} s")
        if taken := (self.params.keys() & PLACEHOLDERS) - _NEW_PLACEHOLDERS:
            raise ValueError(f"the agent itself sets {{{min(taken)}}}, so it cannot be a param")
        if misplaced := self.env.keys() & {*self.__struct_fields__}:
            raise ValueError(f"`{min(misplaced)}` is a key of the runtime; move it above the `env` table")
        for path in self.expose:
            if within(SERVER_HOME, os.path.normpath(path)):
                raise ValueError(
                    f"`expose` cannot take {path} whole; name what is needed in it, or end with /*"
                )
        for command in self._commands():
            if self.params.keys() & PLACEHOLDER.findall(str(command[0])):
                raise ValueError("the program cannot be a param, or any client could choose what runs")
        if self.ready.http and not self.uses_port:
            raise ValueError("`ready.http` needs {port} in `command` or `env`")
        if self.daemon and HUB_CACHE in self.placeholders:
            raise ValueError(f"a container cannot see {{{HUB_CACHE}}}; mount {{model_dir}} in it instead")
        if self.further_ports and not self.uses_port:
            raise ValueError(f"{{{PORT}{self.further_ports[0]}}} is a further port, so it needs {{port}} too")
        for word in self._words():
            self._refuse_slips(word, PLACEHOLDERS)
        self._check_hooks()

    @property
    def hooks(self) -> dict[str, Hook]:
        """By key, each with its time limit in seconds."""
        defaults = {
            ON_ATTACH: (self.on_attach, min(ATTACH_TIMEOUT_S, self.ready_timeout_s)),
            ON_DETACH: (self.on_detach, self.stop_grace_s),
            ON_LOAD: (self.on_load, self.ready_timeout_s),
        }
        return {
            key: replace(hook, timeout=seconds("timeout", hook.timeout or default_s))
            for key, (hook, default_s) in defaults.items()
            if hook
        }

    @property
    def abilities(self) -> tuple[Ability, ...]:
        needs = {
            Ability.ATTACH: self.on_attach,
            Ability.RELOAD: self.on_load,
            Ability.PRESTART: self.prestart,
        }
        return tuple(ability for ability, is_given in needs.items() if is_given)

    @property
    def ready_timeout_s(self) -> float:
        return seconds("ready_timeout", self.ready_timeout)

    @property
    def unhealthy_timeout_s(self) -> float:
        return seconds("unhealthy_timeout", self.unhealthy_timeout)

    @property
    def stop_grace_s(self) -> float:
        return seconds("stop_grace", self.stop_grace)

    @property
    def placeholders(self) -> set[str]:
        """The names in braces that it uses, other than its params."""
        words = *self._words(), *self._words_of_hooks()
        return {name for word in words for name in PLACEHOLDER.findall(word)} - self.params.keys()

    @property
    def further_versions(self) -> tuple[str, ...]:
        """The names that a start must give under `with`."""
        return self._names_after(WITH)

    @property
    def further_ports(self) -> tuple[str, ...]:
        return self._names_after(PORT)

    @property
    def params_in_scripts(self) -> set[str]:
        """The params that stand in the script of a command like `sh -c`, where their text would be code."""
        if not self.params:
            return set()
        params = re.compile("|".join(re.escape(f"{{{name}}}") for name in self.params))
        code = (word for command in self._commands() for word in code_in([*map(str, command)], params))
        return {name for word in code for name in PLACEHOLDER.findall(word)} & self.params.keys()

    @property
    def loading(self) -> Loading:
        """How its servers read a copy.

        One that runs outside the keeper's namespace needs the copy's final path, and so must wait for the
        write-back.
        """
        if self.direct_io:
            return Loading.DIRECT
        return Loading.CACHED if self.daemon or self is BUILT_IN[PIN_ONLY] else Loading.EARLY

    def reading(self, can_hold_reads: bool) -> Reading:
        """Only a server under a keeper can be paused, or have its direct reads held."""
        can_shield = self.loading is Loading.EARLY and can_hold_reads
        return Reading(self.loading, can_shield, checks_itself=self.on_load is _CHECK)

    @property
    def own_words(self) -> list[str]:
        """Its command and `env` with the defaults of its params, since what a start gives exposes nothing."""
        words = [*map(str, self.command), *map(str, self.env.values())]
        words += [str(word) for hook in self.hooks.values() for word in hook.command or ()]
        return [fill(word, self.params) for word in words] + [
            word for word in words if fill(word, self.params) != word
        ]

    @property
    def uses_port(self) -> bool:
        return "port" in self.placeholders

    @property
    def digest(self) -> str:
        """A hash of whatever would make a server run differently. Time limits are left out."""
        hooks = {key: replace(hook, timeout=None) for key, hook in self.hooks.items()}
        later = self.expose, self.on_load is not _CHECK and hooks, self.prestart
        definition = json.encode((self.command, self.params, self.env, *filter(None, later)), order="sorted")
        return hashlib.sha256(definition).hexdigest()[:12]

    def _names_after(self, prefix: str) -> tuple[str, ...]:
        return tuple(
            sorted(name.removeprefix(prefix) for name in self.placeholders if name.startswith(prefix))
        )

    def _commands(self) -> Iterator[tuple[Word, ...]]:
        yield from self._own_commands()
        yield from (tuple(hook.command) for hook in self.hooks.values() if hook.command)

    def _own_commands(self) -> Iterator[tuple[Word, ...]]:
        yield tuple(self.command)
        if self.daemon:
            yield from filter(None, (self.daemon.stop, self.daemon.check))

    def _words(self) -> Iterator[str]:
        for words in (*self._own_commands(), self.env.values()):
            yield from map(str, words)

    def _words_of_hooks(self) -> Iterator[str]:
        return (
            word for hook in (self.on_attach, self.on_detach, self.on_load) if hook for word in hook.words()
        )

    def _check_hooks(self) -> None:
        used = {name for word in self._words() for name in PLACEHOLDER.findall(word)} - self.params.keys()
        for key, hook in self.hooks.items():
            if self.daemon:
                raise ValueError(f"a container cannot be given a further copy, so remove `{key}`")
            if hook.http and "port" not in used:
                raise ValueError(f"`{key}.http` needs {{port}} in `command` or `env`")
        if self.on_detach and not self.on_attach:
            raise ValueError("`on_detach` needs `on_attach`")
        if self.prestart and not self.on_load:
            raise ValueError("`prestart` needs `on_load`, through which the process gets its weights")
        if self.prestart and (unknown := used & OF_PLACED_STARTS):
            raise ValueError(f"a prestarted process has no {{{min(unknown)}}} yet; pass it in `on_load`")
        for word in self._words_of_hooks():
            self._refuse_slips(word, (*HOOK_PLACEHOLDERS, *PLACEHOLDERS))

    def _refuse_slips(self, word: str, placeholders: tuple[str, ...]) -> None:
        """Refuses mistyped placeholders.

        In JSON or a script, braces count as one only if they hold a misspelling of a known name.
        """
        known = (*placeholders, *self.params)
        is_code = re.search(r"""[\s"'(;]""", _LOOKS_LIKE_PLACEHOLDER.sub("", word))
        for match in _LOOKS_LIKE_PLACEHOLDER.finditer(word):
            name = match[0][1:-1]
            if name in known or re.fullmatch(rf"({re.escape(WITH)}|{re.escape(PORT)})[\w.-]+", name):
                continue
            meant = [each for each in known if _letters(each) == _letters(name)]
            if not is_code or (
                meant and not name.isupper() and meant[0] not in (*OF_GROUPS, *HOOK_PLACEHOLDERS, HOOK_TOKEN)
            ):
                every = ", ".join((*placeholders, f"{WITH}NAME", f"{PORT}NAME"))
                fix = f"give it a default in `params`, or use one of {every}"
                fix = f"did you mean {{{meant[0]}}}?" if meant else fix
                raise ValueError(f"{match[0]} is not a placeholder; {fix}")


def _letters(name: str) -> str:
    return re.sub(r"[\W_]", "", name).lower()


class _RuntimesFile(Config, kw_only=True):
    runtimes: dict[str, Runtime] = {}


_CHECK = Hook(command=(*light_python("weightline.agent.launcher.checksum", "blake3"), "{dir}", "{version}"))
_CHECKSUM = Runtime(command=(CHECKSUM,), ready=Readiness(stdout="ready"), on_attach=_CHECK, on_load=_CHECK)
BUILT_IN = {
    CHECKSUM: _CHECKSUM,
    CHECKSUM_PRESTART: replace(
        _CHECKSUM, prestart=True, params={"startup_s": 0}, env={STARTUP: "{startup_s}"}
    ),
    PIN_ONLY: Runtime(command=(PIN_ONLY,)),
    PIN_DIRECT: Runtime(command=(PIN_DIRECT,), direct_io=True),
}


def load_runtimes(path: Path | str | None) -> dict[str, Runtime]:
    """The built-in runtimes and those of the file."""
    defined = load(path, _RuntimesFile).runtimes if path else {}
    if taken := defined.keys() & BUILT_IN:
        raise WeightlineError(
            Code.BAD_CONFIG, f"{path}: the runtime {min(taken)} is built in; use another name"
        )
    for name, runtime in defined.items():
        if HOOK_TOKEN not in runtime.placeholders and any(hook.http for hook in runtime.hooks.values()):
            message = "any client of the runtime %s can call its `http` hooks; have the server demand {%s}"
            log.warning(message, name, HOOK_TOKEN)
    try:
        return BUILT_IN | {name: _guard_container(runtime) for name, runtime in defined.items()}
    except ValueError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"{path}: {error}") from None


def _guard_container(runtime: Runtime) -> Runtime:
    """Makes a plain `docker run` mount its copies read-only, since the container is not confined.

    It also gets a `daemon`, since killing the client leaves the container on its GPUs. That removes the
    container, which may not have begun to run yet.
    """
    words = [*map(str, runtime.command)]
    if not (found := container_client(words)):
        return runtime
    client, at = found
    if (guarded := [*map(mount_read_only, ["", *words], words)]) != words:
        runtime = replace(runtime, command=tuple(guarded))
    if runtime.daemon:
        return runtime
    label = "weightline.start={start_id}"
    daemon = Daemon(
        stop=(
            "sh",
            "-c",
            '"$@" ps --all --quiet --filter "$0" | xargs -r "$@" rm --force',
            f"label={label}",
            *client,
        ),
        check=(*client, "ps", "--all", "--quiet", "--filter", f"label={label}"),
    )
    return replace(runtime, command=(*guarded[:at], "--label", label, *guarded[at:]), daemon=daemon)


class RuntimesWatcher:
    """Holds the runtimes in force, and reloads them when their file changes."""

    def __init__(self, path: str | None) -> None:
        self._path = path
        self._seen, self._problem = self._look(), ""
        self.runtimes = self._announced = load_runtimes(path)

    def refresh(self) -> bool:
        """Whether other runtimes have been loaded since the last call."""
        before, self._announced = self._announced, self.runtimes
        return before is not self._announced

    async def watch(self) -> None:
        if self._path:
            await poll("runtimes", _LOOK_EVERY_S, self._reload)

    def _reload(self) -> None:
        """Reads the file again if it has changed or failed. The last good runtimes stay meanwhile."""
        seen, self._seen = self._seen, self._look()
        if seen == self._seen and not self._problem:
            return
        try:
            if self._seen and not self._seen[1]:
                raise ValueError(
                    f"{self._path} is empty, as while it is saved; to drop them, leave a comment"
                )
            self.runtimes = load_runtimes(self._path)
        except Exception as error:  # Every agent follows the file, so nothing in it may stop one.
            if (seen, self._problem) != (self._seen, repr(error)):
                log.error("keeping the earlier runtimes: %s", error)
            self._problem = repr(error)
        else:
            self._problem = ""
            log.info("reloaded the runtimes: %s", ", ".join(self.runtimes))

    def _look(self) -> tuple[int, int, int] | None:
        try:
            status = os.stat(self._path or "")
        except OSError:
            return None
        return status.st_ino, status.st_size, status.st_ctime_ns
