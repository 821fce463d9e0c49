"""Turns a start and its runtime into the exact process to run."""

import marshal
import os
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import DecodeError, ValidationError, json
from msgspec.structs import replace

from weightline.agent.launcher import containers
from weightline.agent.launcher.cards import Share
from weightline.agent.launcher.checksum import Entry
from weightline.agent.launcher.commands import container_client
from weightline.agent.launcher.gpus import order_variable
from weightline.agent.launcher.hooks import HOOK_TOKEN, OF_PLACED_STARTS, ServerHooks
from weightline.agent.launcher.hub_cache import Entries, merged
from weightline.agent.launcher.keeper_record import (
    DIR_VARIABLE,
    HUB,
    SCRATCH,
    SERVER_HOME,
    SHARED_MEMORY,
    Bind,
    Exposure,
    LaunchSpec,
    Mount,
)
from weightline.agent.launcher.mount_table import within
from weightline.agent.launcher.placeholders import PLAIN_WORD, fill
from weightline.agent.launcher.processes import GPUS_VARIABLE, MEMBER_VARIABLE, START_VARIABLE
from weightline.agent.launcher.runtimes import (
    BUILT_IN,
    CHECKSUMS,
    HUB_CACHE,
    MIN_GRACE_S,
    OF_GROUPS,
    PORT,
    WITH,
    Daemon,
    Runtime,
)
from weightline.agent.memory_links import memory_folders
from weightline.common.config import JOIN_TOKEN_NAME, AgentConfig, OriginAccess
from weightline.common.light_python import light_python
from weightline.origin.stores import KEYS_VARIABLE
from weightline.policy.agent import layout
from weightline.policy.agent.events import Reading
from weightline.records.base import Data
from weightline.records.machines import copy_folder
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Start

INHERITED = ("PATH", "HOME", "USER", "LOGNAME", "LANG", "LC_ALL", "TZ", "TMPDIR", "LD_LIBRARY_PATH")
"""The variables that a server inherits.

The rest of the agent's environment, such as a cloud key, is withheld.
"""
_KEY_FILE_VARIABLES = (
    "AWS_SHARED_CREDENTIALS_FILE",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
    "AZURE_FEDERATED_TOKEN_FILE",
    "GOOGLE_APPLICATION_CREDENTIALS",
    "GOOGLE_SERVICE_ACCOUNT",
    "GOOGLE_SERVICE_ACCOUNT_PATH",
)
"""The files that these name would let a server read every version from the origin."""
_KEY_FILE_OPTIONS = ("_file", "_path", "service_account", "application_credentials")
"""The endings of the origin's options that name such a file."""
_GCLOUD_KEY = "~/.config/gcloud/application_default_credentials.json"
_INSTALLED_KEYS = ("/etc/weightline/agent.env", "/etc/weightline/controller.env")
_NEIGHBOURS = ("weightline-controller", "weightline-origin", "../cache/weightline-controller")
"""The folders that the other systemd units keep beside the agent's. They run as its user.

The last has the etcd program, which a controller runs with all its keys in reach.
"""
_CLUSTER_FILE = "cluster.json"


class CleanUp(Data):
    """A runtime's `daemon` commands, with their placeholders filled."""

    stop: list[str]
    check: list[str]
    environment: dict[str, str]
    values: dict[str, str] = {}
    """Of the placeholders, for when the runtime's commands are corrected."""


class Launched(Data):
    """What an agent needs to look after a server, whichever agent launched it."""

    start: Start
    port: int | None
    ready_http: str | None
    ready_on_stdout: bool
    ready_timeout_s: float
    log_bytes: int
    unhealthy_timeout_s: float = 30.0
    stop_grace_s: float = MIN_GRACE_S
    runtime_digest: str | None = None
    devices: tuple[str, ...] = ()
    """Its GPUs, as the machine calls them."""
    cache_dir: str | None = None
    clean_up: CleanUp | None = None
    by_bus: bool = False
    """The agent told it to number GPUs as nvidia-smi does."""
    is_confined: bool = False
    holds_reads: bool = False
    """It cannot read past the page cache before the agent has confirmed its copies."""
    listens: bool = True
    """It is expected to open its port, unlike most members of a group."""
    head_port: int = 0
    """If that is on this machine."""
    hooks: ServerHooks | None = None
    prestarted_at: float | None = None
    """By the monotonic clock, if it was begun with no weights."""
    reading: Reading = Reading()
    starts_up_on_stdout: bool = False
    """A prestarted process has no rank, so it may print the text even if only rank 0 must."""
    ports: dict[str, int] = {}
    has_hub_cache: bool = False
    notes_rings: bool = False
    """Its keeper says when it makes an io_uring. One of release 0.9.0 does not, so it may have one."""

    @classmethod
    def decode(cls, record: bytes) -> "Launched":
        """A server whose hooks cannot be read runs on without them."""
        try:
            return json.decode(record, type=cls)
        except ValidationError:
            return json.decode(json.encode(json.decode(record) | {"hooks": None}), type=cls)


class Allotment(NamedTuple):
    """What the machine gives one server."""

    copies: Mapping[str, str]
    """The folder of each version that it has pinned."""
    devices: tuple[str, ...]
    listen: str
    port: int | None
    cache_dir: str | None
    log_files: str
    log_bytes: int
    stale_files: list[str]
    staged: str | None = None
    """Where the main version lies until it is committed, if its write-back has not ended."""
    by_bus: bool = False
    may_hold_reads: bool = False
    """It has unconfirmed copies or may be given some, and this machine can hold direct reads."""
    head_port: int = 0
    probe_address: str = ""
    reading: Reading = Reading()
    kernels: tuple[str, ...] = ()
    """Those of KERNELS that it keeps in its cache folder."""
    ports: Mapping[str, int] = {}
    hub: list[Entries] | None = None
    share: Share = Share([], ())


class LaunchSpecBuilder:
    """Writes the launch specs of one machine's servers."""

    def __init__(
        self,
        config: AgentConfig,
        root: Path,
        config_file: Path | None,
        stores: Callable[[], Iterable[OriginAccess]] = tuple,
    ) -> None:
        """`stores` gives the origin and its mirrors as they are now."""
        self._stores = stores
        self._config = config
        self._root = root
        credentials = Path(config.credentials).resolve()
        self.caches = Path(config.cache_dir or credentials.parent / "caches").resolve()
        if not self.caches.is_relative_to(root):
            # Made now, so that it is covered from the launch on where a runtime exposes the folder around it.
            with suppress(OSError):
                self.caches.mkdir(mode=0o700, parents=True, exist_ok=True)
        elif config.cache_dir:
            raise WeightlineError(Code.BAD_CONFIG, "`cache_dir` must lie outside the agent's `dir`")
        # A folder that also holds the store may hold anything else, such as the servers' programs.
        key = credentials / "key.pem" if root.is_relative_to(credentials) else credentials
        join_token = config_file and config_file.with_name(JOIN_TOKEN_NAME)
        neighbours = [credentials.parent.parent / name for name in _NEIGHBOURS]
        self._in_memory = in_memory = memory_folders(root, config.memory_dir)
        if config.memory_dir != SHARED_MEMORY:
            # As for the caches. Each server has a /dev/shm of its own.
            with suppress(OSError):
                os.mkdir(in_memory[0], 0o700)
        own = (config_file, join_token, config.runtimes_file, key, self.caches, *in_memory, *neighbours)
        # A local cluster hides its cluster file, and beside that what all its nodes keep.
        labs = [os.path.dirname(path) for path in config.hide if os.path.basename(path) == _CLUSTER_FILE]
        labs = [lab for lab in labs if within(os.path.abspath(credentials), os.path.realpath(lab))]
        of_lab = [path for path in config.hide if any(within(path, lab) for lab in labs)]
        self._own = [os.path.abspath(path) for path in (*own, *of_lab) if path]
        secrets = config.origin.token_file, *_INSTALLED_KEYS, *{*config.hide} - {*of_lab}
        self._secrets = sorted({os.path.abspath(path) for path in secrets if path})
        self._users_home = os.path.expanduser("~")
        self._checksum = light_python("weightline.agent.launcher.checksum", "blake3")

    def draft(
        self,
        start: Start,
        name: str,
        runtime: Runtime,
        manifest: Manifest | None,
        given: Allotment,
    ) -> tuple[Launched, LaunchSpec]:
        """A prestarted process needs no manifest."""
        # The built-in servers only read, so they also run where the kernel allows no namespaces.
        confined = name not in BUILT_IN
        folders = {
            version: (path, f"models/{copy_folder(version)}") for version, path in given.copies.items()
        }
        if given.cache_dir:
            folders["cache_dir"] = given.cache_dir, "cache"
        binds: list[Bind] = []
        seen_at = {}
        for key, (path, private) in folders.items():
            source = (given.staged, path) if given.staged and key == start.spec.copy else (path,)
            if key == "cache_dir" or not runtime.prestart:
                binds += [(source, each, key == "cache_dir") for each in (path, f"{SERVER_HOME}/{private}")]
            # A daemon is outside the server's namespace, and knows only the machine's own paths.
            seen_at[key] = f"{SERVER_HOME}/{private}" if confined and not runtime.daemon else path
        # It knows only the machine's names for GPUs too. What `docker run` hands on is for the container.
        is_wrapper = runtime.daemon and not container_client([*map(str, runtime.command)])
        gpus = ",".join(given.devices if is_wrapper else given.share.names)
        values = self._values(start, name, runtime, given, seen_at)
        outside, values = ({"gpu_devices": each} | values for each in (",".join(given.devices), gpus))
        environment = {
            **{key: os.environ[key] for key in INHERITED if key in os.environ},
            **order_variable(given.by_bus),
            "PYTHONUNBUFFERED": "1",
            **{
                f"WEIGHTLINE_{key.upper()}": str(value)
                for key, value in self._of_group(start, given.head_port).items()
            },
            **{variable: fill(value, values) for variable, value in runtime.env.items()},
            "WEIGHTLINE_MODEL_DIR": seen_at[start.spec.copy],
            **({} if runtime.daemon else {"WEIGHTLINE_SCRATCH_DIR": SCRATCH}),
            "WEIGHTLINE_VERSION": start.spec.version,
            "WEIGHTLINE_MACHINE": self._config.name,
            "CUDA_VISIBLE_DEVICES": gpus,
            GPUS_VARIABLE: ",".join(given.devices),
            START_VARIABLE: start.replica_id,
            **({MEMBER_VARIABLE: start.name} if start.member else {}),
        }
        if runtime.prestart:
            withheld = {f"WEIGHTLINE_{key.upper()}" for key in (*OF_PLACED_STARTS, "model_dir")}
            environment = {key: value for key, value in environment.items() if key not in withheld}
            environment[MEMBER_VARIABLE] = start.name
        ready_text = runtime.ready.stdout if start.rank == 0 or runtime.ready.ranks != "head" else None
        launched = Launched(
            start,
            given.port,
            runtime.ready.http,
            ready_text is not None,
            runtime.ready_timeout_s,
            given.log_bytes,
            runtime.unhealthy_timeout_s,
            runtime.stop_grace_s,
            runtime.digest,
            given.devices,
            given.cache_dir,
            by_bus=given.by_bus,
            is_confined=confined,
            holds_reads=given.may_hold_reads and confined and not (runtime.daemon or runtime.direct_io),
            listens=start.rank == 0 or runtime.ready.ranks == "all",
            head_port=0 if start.rank else given.head_port,
            prestarted_at=time.monotonic() if runtime.prestart else None,
            reading=given.reading,
            starts_up_on_stdout=runtime.prestart and runtime.ready.stdout is not None,
            ports=dict(given.ports),
            has_hub_cache=given.hub is not None,
            notes_rings=True,
        )
        if launched.starts_up_on_stdout:
            ready_text = runtime.ready.stdout
        texts = {key: str(value) for key, value in (outside if runtime.daemon else values).items()}
        if hooks := {key: hook.as_text() for key, hook in runtime.hooks.items()}:
            where = self._config.host, given.probe_address, given.port or 0, launched.listens
            launched = replace(launched, hooks=ServerHooks(hooks, texts, (*runtime.params,), *where))
        if daemon := runtime.daemon:
            launched = replace(launched, clean_up=clean_up_of(daemon, environment, texts))
        command, mounted = self._command(start, runtime, given, outside, values)
        exposure = Exposure(
            store=str(self._root),
            own=self._own,
            secrets=[
                *self._secrets,
                *_cloud_key_files([self._config.origin, *self._stores()]),
                *runtime.hide,
            ],
            binds=binds,
            scratch_bytes=runtime.scratch_bytes,
            named=runtime.own_words,
            expose=[*runtime.expose],
            has_daemon=daemon is not None,
            home=os.environ.get("HOME") or self._users_home,
            kernels=(given.cache_dir or "", given.kernels),
            hub=None if given.hub is None else merged([] if runtime.prestart else given.hub),
            cards=given.share.devices,
            program=command[0],
            mounted=tuple(mounted),
        )
        launch_spec = LaunchSpec(
            adoption=json.encode(launched),
            command=command,
            environment=environment | {DIR_VARIABLE: str(self._root)},
            stdin=b"",
            exposure=vars(exposure) if confined else None,
            holds_direct_reads=launched.holds_reads,
            refuses_loop_rings=runtime.direct_io is False,
            main_copy=None if runtime.prestart else mount_of(self._root, start.spec.copy),
            further_copies=tuple(mount_of(self._root, copy) for copy in start.spec.with_versions.values()),
            hub=given.hub,
            has_hooks=bool(hooks),
            has_posts=any(hook.http for hook in hooks.values()),
            summary_mark=os.urandom(16),
            ready_text=(ready_text or "").encode(),
            stop_grace_s=runtime.stop_grace_s,
            files=given.log_files,
            log_bytes=given.log_bytes,
            stale_files=given.stale_files,
            needs_clean_up=daemon is not None,
        )
        if manifest and given.staged and confined:
            launch_spec.private_copy = given.staged, given.copies[manifest.version], entries_of(manifest)
        if name in CHECKSUMS:
            # It hashes every byte that it reads, so it needs no private copy.
            launch_spec.command = [*self._checksum, *filter(None, [given.staged])]
            launch_spec.stdin = marshal.dumps(entries_of(manifest) if manifest else [])
        return launched, launch_spec

    def placed(self, launched: Launched, start: Start, head_port: int) -> Launched:
        """A prestarted process's, once its start has been placed."""
        if hooks := launched.hooks:
            known = {key: str(value) for key, value in self._of_group(start, head_port).items()}
            hooks = replace(
                hooks, values=hooks.values | {key: known[key] for key in known.keys() - hooks.params}
            )
        return replace(launched, start=start, hooks=hooks, head_port=0 if start.rank else head_port)

    def _command(
        self,
        start: Start,
        runtime: Runtime,
        given: Allotment,
        values: dict[str, object],
        inside: dict[str, object],
    ) -> tuple[list[str], list[str]]:
        """As `containers.confine`. `values` has the machine's names for the GPUs."""
        command = [fill(word, inside) for word in runtime.command]
        usual, filled, fixed = (
            [fill(word, values | params) for word in runtime.command]
            for params in (runtime.params, {}, dict.fromkeys(start.spec.params, "\0"))
        )
        if not runtime.daemon:
            containers.refuse_unmanaged(usual)
            return command, []
        settings = [*runtime.command, *runtime.env.values()]
        containers.refuse_climbing(
            *([fill(word, each) for word in settings] for each in (values | runtime.params, values))
        )
        copies, in_memory = given.copies.values(), self._in_memory
        gpus = given.devices, given.share.names
        limits = containers.Limits(copies, given.cache_dir, in_memory, runtime.scratch_bytes, *gpus)
        return containers.confine(fixed, filled, command, limits)

    def _values(
        self, start: Start, name: str, runtime: Runtime, given: Allotment, seen_at: dict[str, str]
    ) -> dict[str, object]:
        spec = start.spec
        if unknown := spec.params.keys() - runtime.params.keys():
            raise WeightlineError(Code.UNKNOWN_PARAM, f"the runtime {name} has no param {min(unknown)!r}")
        for param in sorted(runtime.params_in_scripts & spec.params.keys()):
            if not PLAIN_WORD.fullmatch(spec.params[param]):
                message = f"{name} puts the param {param} in a script, so it may hold only a plain word"
                raise WeightlineError(Code.UNKNOWN_PARAM, message, "unsafe_param")
        further = {WITH + key: seen_at[version] for key, version in spec.with_versions.items()}
        if missing := {each for each in runtime.placeholders if each.startswith(WITH)} - further.keys():
            message = f"the runtime {name} needs --with {min(missing).removeprefix(WITH)}=VERSION"
            raise WeightlineError(Code.UNKNOWN_PARAM, message, "missing_version")
        return {
            "model_dir": seen_at[spec.copy],
            "scratch_dir": SCRATCH,
            HUB_CACHE: HUB,
            "cache_dir": seen_at.get("cache_dir"),
            "port": given.port,
            **{PORT + key: number for key, number in given.ports.items()},
            HOOK_TOKEN: os.urandom(16).hex() if HOOK_TOKEN in runtime.placeholders else "",
            "host": given.listen,
            "gpus": len(start.gpus),
            "start_id": start.replica_id,
            "version": spec.version,
            "deployment": start.deployment or spec.version.rpartition(":")[0],
            "machine": self._config.name,
            **self._of_group(start, given.head_port),
            **further,
            **runtime.params,
            **spec.params,
        }

    def _of_group(self, start: Start, head_port: int) -> dict[str, object]:
        """A replica of one machine is a group of one, so the same runtime serves any number."""
        hosts = (start.member and start.member.hosts) or (self._config.host,)
        values = start.rank, max(len(hosts), start.spec.machines or 1), hosts[0], head_port, ",".join(hosts)
        return dict(zip(OF_GROUPS, values, strict=True))


def clean_up_of(daemon: Daemon, environment: dict[str, str], values: dict[str, str]) -> CleanUp:
    stop, check = ([fill(word, values) for word in words or ()] for words in (daemon.stop, daemon.check))
    return CleanUp(stop, check, environment, values)


def _cloud_key_files(stores: list[OriginAccess]) -> list[str]:
    options = [option for store in stores for option in store.options.items()]
    with suppress(DecodeError):  # The stores report it.
        of_mirrors = json.decode(os.environ.get(KEYS_VARIABLE, "{}"), type=dict[str, dict[str, object]])
        options += [(name, str(value)) for keys in of_mirrors.values() for name, value in keys.items()]
    files = [*map(os.environ.get, _KEY_FILE_VARIABLES)]
    files += [value for name, value in options if name.lower().endswith(_KEY_FILE_OPTIONS)]
    files += [os.path.expanduser(_GCLOUD_KEY) for store in stores if store.url.startswith("gs://")]
    return [os.path.abspath(path) for path in files if path]


def mount_of(root: Path, copy: str) -> Mount:
    return copy_folder(copy), f"{root}/{layout.copy_path(copy)}"


def entries_of(manifest: Manifest) -> list[Entry]:
    return [(file.path, file.bytes, file.chunk_bytes, file.digest) for file in manifest.files]
