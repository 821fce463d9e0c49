"""Each node's configuration file, in TOML. Relative paths are taken from the file's own folder."""

import ipaddress
import tomllib
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar, dataclass_transform
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta, Struct, field, inspect

from weightline.common.files import write_secret
from weightline.common.normalising import normalise
from weightline.common.syntax import slip_in_toml
from weightline.records.demand import WARMING_SHARE, WARMING_WRITES_PER_DAY
from weightline.records.limits import MAX_GPUS
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import check_site_name

T = TypeVar("T")

MEMORY_DIR = "/dev/shm"
CONFIG_NAME = "config.toml"
JOIN_TOKEN_NAME = "join.token"

Size = Annotated[int, Meta(gt=0, extra={"kind": "size"})]
"""Bytes, or bytes a second if its key ends in `_per_s`. A file may write it with units."""
FilePath = Annotated[str, Meta(min_length=1, extra={"kind": "path"})]
Address = Annotated[str, Meta(extra={"kind": "address"})]
Seconds = Annotated[float, Meta(gt=0, extra={"kind": "duration"})]


@dataclass_transform(frozen_default=True, kw_only_default=True, field_specifiers=(field,))
class Config(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    pass


class OriginAccess(Config, kw_only=True):
    """Where the origin is, and the credentials and options for reaching it."""

    url: str
    token_file: FilePath | None = None
    options: dict[str, str] = {}
    """Passed to obstore, for example `region`."""
    ca_file: FilePath | None = None

    def __post_init__(self) -> None:
        refuse_plain_http("origin.url", self.url)


class MemberConfig(Config, kw_only=True):
    """A controller's addresses, as others reach them."""

    name: str
    api: str
    address: Address
    """Where agents and the other controllers connect."""
    etcd_client: Address
    etcd_peer: Address

    def __post_init__(self) -> None:
        refuse_plain_http("members.api", self.api)


class ControllerConfig(Config, kw_only=True):
    """A controller's `config.toml`."""

    name: str
    dir: FilePath
    credentials: FilePath
    etcd_credentials: FilePath
    members: tuple[MemberConfig, ...]
    tokens_file: FilePath
    origin: OriginAccess
    authority: FilePath | None = None
    """The folder of the node authority. Without it this controller enrols no machines."""
    agent_origin: OriginAccess | None = None
    """Read-only access that agents are given at enrolment."""
    listen_api: Address | None = None
    listen: Address | None = None
    listen_etcd_client: Address | None = None
    listen_etcd_peer: Address | None = None
    etcd_binary: FilePath | None = None
    dead_after_s: Seconds = 300.0
    stall_timeout_s: Seconds = 300.0
    policy: Literal["weightline"] = "weightline"
    """Has no effect. Release 0.3.0 wrote it into every local cluster's configuration."""
    link_bytes_per_s: Size | None = None
    """The fleet's nominal link. Without it the rate is learnt from reports."""
    rack_bytes_per_s: Size | None = None
    origin_bytes_per_s: Size | None = None
    wan_bytes_per_s: Size | None = None
    """The site's link to other sites, each way. Without it the rate is learnt during each burst."""
    warming_writes_per_day: Annotated[float, Meta(ge=0, le=1_000)] = WARMING_WRITES_PER_DAY
    warming_share: Annotated[float, Meta(ge=0, le=1)] = WARMING_SHARE
    gate_file: FilePath | None = None
    """The switch by which a local cluster cuts this node off (lab/cuts/). No other cluster uses it."""
    site: str | None = None
    region: str | None = None
    """These two name a cluster that has no name yet. After that, the catalog's record holds."""
    sites_file: FilePath | None = None
    """The records of sites that were made together, as by `weightline up`, and so need no invitations."""
    local: bool = False
    """Made by `weightline up`."""

    def __post_init__(self) -> None:
        names = [member.name for member in self.members]
        if self.name not in names or len(set(names)) < len(names):
            raise ValueError(f"`members` must list each controller once, {self.name!r} included: has {names}")
        for kind, name in (("site", self.site), ("region", self.region)):
            if name is not None:
                check_site_name(kind, name)
        if self.listen_api and urlsplit(self.member.api).scheme == "http":
            refuse_plain_http("listen_api", f"http://{self.listen_api}")

    @property
    def member(self) -> MemberConfig:
        return next(member for member in self.members if member.name == self.name)


class AgentConfig(Config, kw_only=True):
    """An agent's `config.toml`."""

    name: str
    dir: FilePath
    credentials: FilePath
    controllers: Annotated[tuple[Address, ...], Meta(min_length=1)]
    rack: str
    gpus: Annotated[int, Meta(ge=0, le=MAX_GPUS)]
    disk_bytes: Size
    peer_address: Address
    host: str
    """The host in servers' endpoints."""
    origin: OriginAccess
    listen_peer: Address | None = None
    gateway: Address | None = None
    """Where machines of other sites reach this one. Without it, it takes no connection from outside."""
    listen_gateway: Address | None = None
    labels: dict[str, str] = {}
    gpu_indexes: tuple[Annotated[int, Meta(ge=0, lt=MAX_GPUS)], ...] = ()
    """The GPUs that servers may use. Default: those in CUDA_VISIBLE_DEVICES, or else the first `gpus`."""
    cache_dir: FilePath | None = None
    """Where servers' `{cache_dir}` folders go. Default: `caches`, beside the credentials folder."""
    cache_bytes: Size = 10 * 10**9
    memory_bytes: Annotated[int, Meta(ge=0, extra={"kind": "size"})] | None = None
    """The most of the page cache that is counted on for verified copies. Default: half the memory."""
    memory_dir: FilePath = MEMORY_DIR
    """A tmpfs for the releases that live in memory alone. They count towards `memory_bytes`."""
    hide: tuple[FilePath, ...] = ()
    """More files and folders that no server may read."""
    runtimes_file: FilePath | None = None
    default_runtime: str | None = None
    link_bytes_per_s: Size | None = None
    disk_bytes_per_s: Size | None = None
    """Throttles re-reads, so that a local cluster can imitate a real disk."""
    encrypt_transfers: bool = True
    transfer_cores: Annotated[float, Meta(ge=0.1, le=4096)] | None = None
    """The processor time that transfers may use. Default: a quarter of the cores, or four if that is more."""
    rack_link_file: FilePath | None = None
    """A token bucket that a local cluster's rack shares, filled at `rack_bytes_per_s`."""
    rack_bytes_per_s: Size | None = None
    metrics_address: Address | None = None
    gate_file: FilePath | None = None
    """The switch by which a local cluster cuts this node off (lab/cuts/). No other cluster uses it."""
    disk_fill: Annotated[float, Meta(gt=0, le=1)] | None = None
    """The store shrinks to keep its file system within this share of its size, others' files included."""
    pods_socket: FilePath | None = None
    """On a Kubernetes node: the Unix socket on which the CSI driver asks for Pods' volumes."""
    import_dirs: tuple[FilePath, ...] = ()
    """Folders searched for identical files before fetching."""
    scrub_period_s: Annotated[float, Meta(ge=0, extra={"kind": "duration"})] = 7 * 86_400.0
    """Each copy is re-read once in this time. 0 turns that off."""
    api: tuple[str, ...] = ()
    """The controllers' API, where the agent renews its certificate."""

    def __post_init__(self) -> None:
        if self.metrics_address:
            refuse_plain_http("metrics_address", f"http://{self.metrics_address}")


class OriginConfig(Config, kw_only=True):
    """The `config.toml` of Weightline's own origin."""

    dir: FilePath
    listen: Address
    tokens_file: FilePath
    read_token_file: FilePath
    bytes_per_s: Size | None = None
    far: bool = False
    """Imitates object storage for measurements: late answers, and a limited rate on each connection."""
    gate_file: FilePath | None = None
    """The switch by which a local cluster cuts this node off (lab/cuts/). No other cluster uses it."""
    credentials: FilePath | None = None
    """With it the origin serves HTTPS."""

    def __post_init__(self) -> None:
        if self.credentials is None and not is_loopback(urlsplit(f"//{self.listen}").hostname or ""):
            raise ValueError("`listen` is not a loopback address, so set `credentials` to serve HTTPS")


MIN_TOKEN_LENGTH = 16
Token = Annotated[str, Meta(min_length=MIN_TOKEN_LENGTH)]


class Tokens(Config, kw_only=True):
    """The contents of `tokens.toml`.

    Each role takes several, so that a new token can be handed out before the old one is withdrawn.
    """

    metrics: tuple[Token, ...] = ()
    read: tuple[Token, ...] = ()
    start: tuple[Token, ...] = ()
    admin: tuple[Token, ...] = ()
    gate: tuple[Token, ...] = ()
    join: tuple[Token, ...] = ()


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def refuse_plain_http(key: str, url: str) -> None:
    parts = urlsplit(url)
    if parts.scheme == "http" and not is_loopback(parts.hostname or ""):
        raise ValueError(f"`{key}` is {url}, but plain HTTP is for loopback only; use https://")


def load(path: Path | str, kind: type[T]) -> T:
    path = Path(path)
    text = ""
    try:
        table = tomllib.loads(text := path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot read {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise WeightlineError(Code.BAD_CONFIG, f"{path} is not UTF-8 text; save it as UTF-8") from None
    except ValueError as error:
        message = f"{path} is not valid TOML: {error}{slip_in_toml(text, error)}"
        raise WeightlineError(Code.BAD_CONFIG, message) from None
    try:
        return convert(table, kind, path.absolute().parent)
    except WeightlineError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"{path}: {error}") from None


def convert(table: dict[str, Any], kind: type[T], folder: Path) -> T:
    try:
        return msgspec.convert(normalise(table, inspect.type_info(kind), "", folder), kind)
    except ValueError as error:
        raise WeightlineError(Code.BAD_CONFIG, str(error).replace("`$.", "`")) from None


def save(path: Path, config: Config, *, durable: bool = False) -> None:
    write_secret(path, msgspec.toml.encode(config), durable=durable)
