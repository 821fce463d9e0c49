"""Each node's configuration file, in TOML. Relative paths are taken from the file's own folder."""

import ipaddress
import tomllib
from functools import lru_cache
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
    """A bucket, such as `s3://BUCKET/PREFIX`, or the URL of Weightline's own origin."""
    token_file: FilePath | None = None
    """The file with the token for Weightline's own origin."""
    options: dict[str, str] = {}
    """Options for a bucket, such as `region`, which are passed to obstore. With `checks_itself = "true"`,
    which any store takes, a last copy is evicted without a read of that store."""
    ca_file: FilePath | None = None
    """The authority that signed the origin's certificate."""

    def __post_init__(self) -> None:
        refuse_plain_http("origin.url", self.url)


class MemberConfig(Config, kw_only=True):
    """A controller's addresses, as others reach them."""

    name: str
    """The controller's name."""
    api: str
    """The URL of its HTTP API."""
    address: Address
    """Where agents and the other controllers connect."""
    etcd_client: Address
    """Where the controller itself reaches its etcd."""
    etcd_peer: Address
    """Where the other etcd members reach its etcd."""

    def __post_init__(self) -> None:
        refuse_plain_http("members.api", self.api)


class ControllerConfig(Config, kw_only=True):
    """A controller's `config.toml`."""

    name: str
    """This controller's name among `members`."""
    dir: FilePath
    """Its catalog replica, which needs fast syncs. Add a folder elsewhere to the unit's `ReadWritePaths`."""
    credentials: FilePath
    """The folder with its key and certificate."""
    etcd_credentials: FilePath
    """The folder with its etcd's key and certificate."""
    members: tuple[MemberConfig, ...]
    """The controllers when this file was written. Later changes are learnt from the cluster."""
    tokens_file: FilePath
    """The file of tokens that callers may show."""
    origin: OriginAccess
    """The origin, as controllers reach it."""
    authority: FilePath | None = None
    """The folder of the node authority. Without it this controller enrols no machines."""
    agent_origin: OriginAccess | None = None
    """The origin, as agents reach it. They are given this read-only access when they enrol."""
    mirror: OriginAccess | None = None
    """A mirror to add when the cluster first runs. After that, the catalog's record holds."""
    scrub_bytes_per_s: Size = 10 * 10**6
    """The most that the scrub reads, from all stores together."""
    listen_api: Address | None = None
    """Where the HTTP API listens, if not at its address in `members`."""
    listen: Address | None = None
    """Where agents and controllers are accepted, if not at its address in `members`."""
    listen_etcd_client: Address | None = None
    """Where etcd listens for its controller, if not at its address in `members`."""
    listen_etcd_peer: Address | None = None
    """Where etcd listens for the other members, if not at its address in `members`."""
    etcd_binary: FilePath | None = None
    """The etcd program. Without it, etcd is taken from PATH, or else installed once."""
    dead_after_s: Seconds = 300.0
    """The silence after which a machine is declared dead."""
    stall_timeout_s: Seconds = 300.0
    """The time without progress after which a start fails."""
    backup_every_s: Seconds = 3600.0
    """The time between the leader's backups of the catalog, of which the origin keeps the last 24."""
    policy: Literal["weightline"] = "weightline"
    """It has no effect, and is accepted so that older files still open."""
    link_bytes_per_s: Size | None = None
    """The fleet's nominal link. Without it the rate is learnt from reports."""
    rack_bytes_per_s: Size | None = None
    """The rate of a rack's uplink, for planning transfers."""
    origin_bytes_per_s: Size | None = None
    """The most that the origin can send, for planning transfers."""
    wan_bytes_per_s: Size | None = None
    """The site's link to other sites, each way. Without it the rate is learnt during each burst."""
    warming_writes_per_day: Annotated[float, Meta(ge=0, le=1_000)] = WARMING_WRITES_PER_DAY
    """The budget for copies that are made ahead of need, in drive writes a day."""
    warming_share: Annotated[float, Meta(ge=0, le=1)] = WARMING_SHARE
    """Background warming adds no fetch once this share of the machines is fetching."""
    gate_file: FilePath | None = None
    """The switch by which a local cluster cuts this node off. No other cluster uses it."""
    site: str | None = None
    """The name that the cluster takes if it has none yet. After that, the catalog's record holds."""
    region: str | None = None
    """The region that the cluster takes along with that name."""
    sites_file: FilePath | None = None
    """The records of sites that were made together, as by `weightline up`, and so need no invitations."""
    never_grew: bool = False
    """Your word that this guest has only ever had one controller. Its upgrade from 0.8.0 needs that."""
    local: bool = False
    """Whether `weightline up` made the cluster."""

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
    def own_etcd(self) -> str:
        """Where the controller reaches its etcd member."""
        return self.listen_etcd_client or self.member.etcd_client

    @property
    def member(self) -> MemberConfig:
        return next(member for member in self.members if member.name == self.name)


class AgentConfig(Config, kw_only=True):
    """An agent's `config.toml`."""

    name: str
    """The machine's name."""
    dir: FilePath
    """The store, where the weights go. The agent refuses another until the machine is drained."""
    credentials: FilePath
    """The folder with its key and certificate."""
    controllers: Annotated[tuple[Address, ...], Meta(min_length=1)]
    """Where it connects. The agent keeps this as the controllers give it."""
    rack: str
    """Copies are relayed within a rack, and replicas are spread over racks."""
    gpus: Annotated[int, Meta(ge=0, le=MAX_GPUS)]
    """How many GPUs servers may use."""
    disk_bytes: Size
    """The most that the store may hold."""
    peer_address: Address
    """Where other machines fetch from this one."""
    host: str
    """The host in servers' endpoints."""
    origin: OriginAccess
    """The origin. The agent keeps this as the controllers give it."""
    listen_peer: Address | None = None
    """Where it listens for other machines, if not at `peer_address`."""
    gateway: Address | None = None
    """Where machines of other sites reach this one. Without it, it takes no connection from outside."""
    listen_gateway: Address | None = None
    """Where it listens for other sites, if not at `gateway`."""
    labels: dict[str, str] = {}
    """The labels that a start can require."""
    gpu_indexes: tuple[Annotated[int, Meta(ge=0, lt=MAX_GPUS)], ...] = ()
    """The GPUs that servers may use. Default: those in CUDA_VISIBLE_DEVICES, or else the first `gpus`."""
    cache_dir: FilePath | None = None
    """Where servers' `{cache_dir}` folders go. Default: `caches`, beside the credentials folder."""
    cache_bytes: Size = 10 * 10**9
    """The most that those folders may hold together. One that is in use is never deleted."""
    memory_bytes: Annotated[int, Meta(ge=0, extra={"kind": "size"})] | None = None
    """The most of the page cache that is counted on for verified copies. Default: half the memory."""
    memory_dir: FilePath = MEMORY_DIR
    """A tmpfs for versions in memory, and copies that await their room. They count towards `memory_bytes`."""
    hide: tuple[FilePath, ...] = ()
    """More files and folders that no server may read, even inside a folder that it sees."""
    runtimes_file: FilePath | None = None
    """The file of server commands. The agent follows changes to it."""
    default_runtime: str | None = None
    """The runtime for starts that name none."""
    link_bytes_per_s: Size | None = None
    """A cap on transfers each way. Without it, the agent measures its link."""
    disk_bytes_per_s: Size | None = None
    """Throttles re-reads, so that a local cluster can imitate a real disk."""
    encrypt_transfers: bool = True
    """With false, weights cross the network authenticated but readable."""
    transfer_cores: Annotated[float, Meta(ge=0.1, le=4096)] | None = None
    """The processor time that transfers may use. Default: a quarter of the cores, or four if that is more."""
    rack_link_file: FilePath | None = None
    """A token bucket that a local cluster's rack shares, filled at `rack_bytes_per_s`."""
    rack_bytes_per_s: Size | None = None
    """The rate of that bucket."""
    metrics_address: Address | None = None
    """The loopback address at which it serves `/metrics`."""
    gate_file: FilePath | None = None
    """The switch by which a local cluster cuts this node off. No other cluster uses it."""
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
    """Where it keeps the weights."""
    listen: Address
    """Where it listens."""
    tokens_file: FilePath
    """The file of tokens. Those of `admin` may write and delete."""
    read_token_file: FilePath
    """The file of tokens that may read, one a line. Each machine's own token is derived from one."""
    mirror_dir: FilePath | None = None
    """A second folder, best on another disk. It is served as a mirror, at the origin's URL with `/mirror`."""
    bytes_per_s: Size | None = None
    """A cap on all that it sends from each folder, or reads there in order to hash it."""
    far: bool = False
    """Imitates object storage for measurements: late answers, and a limited rate on each connection."""
    gate_file: FilePath | None = None
    """The switch by which a local cluster cuts this node off. No other cluster uses it."""
    credentials: FilePath | None = None
    """The folder with its key and certificate. With it the origin serves HTTPS."""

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
    """These read the metrics and nothing else, which is what Prometheus needs."""
    read: tuple[Token, ...] = ()
    """These also read lists, events, servers' logs and the console."""
    start: tuple[Token, ...] = ()
    """These also start, stop, scale, attach and warm, which is what an autoscaler needs."""
    admin: tuple[Token, ...] = ()
    """These also publish, and look after versions, machines, teams, sites and the catalog."""
    gate: tuple[Token, ...] = ()
    """These steer Pods, say what each namespace may mount, and enrol and forget Kubernetes nodes."""
    join: tuple[Token, ...] = ()
    """These enrol a machine, which can then read all weights. `join-token` derives others from the last."""


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


@lru_cache
def refuse_plain_http(key: str, url: str) -> None:
    """Remembered, since every heartbeat between controllers has all their URLs."""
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
