"""The folder of a controller that takes another's place."""

import json
import tomllib
from collections.abc import Iterable, Sequence
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from weightline.common import config
from weightline.common.config import CONFIG_NAME, ControllerConfig, MemberConfig
from weightline.common.files import write_secret
from weightline.etcd import lasting
from weightline.etcd.supervisor.remembered import remember_predecessors
from weightline.install.addresses import Endpoint
from weightline.install.cluster import ORIGIN_AUTHORITY, certify_controller
from weightline.install.initialise import CONTROLLER_TEMPLATE, listeners_at
from weightline.net.pki.authority import Authority
from weightline.records.reasons import Code, WeightlineError
from weightline.records.replicas import ReplicaView, SharedSettings

_REPLACES = "replaces"
NEXT_AUTHORITIES = "authorities/next"
FILES_TO_COPY = "tokens.toml and any origin-*.token"
"""From a running controller. Copies kept since `init` could bring a withdrawn token back."""


def members_of(replicas: Iterable[ReplicaView]) -> list[MemberConfig]:
    return msgspec.convert(list(replicas), list[MemberConfig], from_attributes=True)


def template_in(folder: Path) -> Path:
    template = folder / CONTROLLER_TEMPLATE
    if not template.exists():
        raise WeightlineError(Code.BAD_CONFIG, f"{template} is missing; name the folder that `init` made")
    return template


def authority_at(step: str | None, folder: Path, kind: str) -> Authority:
    """The one that signs after that step of replacing the authorities, or with None before the first."""
    old = Authority(template_in(folder).parent / kind)
    if step is None:
        return old
    new = Authority(folder / NEXT_AUTHORITIES / kind)
    old.also_trusted, new.also_trusted = new.pem, old.pem if step == "sign" else b""
    return old if step == "trust" else new


def add_replacement(
    folder: Path,
    members: Sequence[MemberConfig],
    name: str,
    endpoint: Endpoint,
    settings: SharedSettings | None = None,
) -> Path:
    """Makes `folder/name`, which may join the catalog but never found one, and returns it.

    `settings` are those that the cluster runs with, which may have changed since `init`.
    """
    home, template = folder / name, template_in(folder)
    if home.exists():
        raise WeightlineError(Code.BAD_CONFIG, f"{home} exists already; move it away or choose another name")
    # Not `config.load`, which would tie the relative paths to this machine.
    table = tomllib.loads(template.read_text("utf-8-sig")) | listeners_at(endpoint)
    for key, value in msgspec.to_builtins(msgspec.structs.asdict(settings) if settings else {}).items():
        # An origin's files are this folder's own.
        table[key] = table.get(key, {}) | {"options": {}} | value if isinstance(value, dict) else value
    controller = config.convert(
        table | {"name": name, "members": msgspec.to_builtins(members)}, ControllerConfig, Path()
    )
    _check_apart_from_origin(controller)
    step = next((each for each in ("sign", "trust") if (folder / NEXT_AUTHORITIES / each).exists()), None)
    nodes, etcd = (authority_at(step, folder, kind) for kind in ("nodes", "etcd"))
    home.mkdir(mode=0o700)
    certify_controller(home, controller.member, nodes, etcd)
    if shared := shared_origin_authority(folder):
        write_secret(home / ORIGIN_AUTHORITY, shared)
    config.save(home / CONFIG_NAME, controller)
    return home


def shared_origin_authority(folder: Path) -> bytes:
    """Empty unless the origin is Weightline's own, and another site made it."""
    path = template_in(folder).with_name(ORIGIN_AUTHORITY)
    return path.read_bytes() if path.exists() else b""


def _check_apart_from_origin(controller: ControllerConfig) -> None:
    url, member = urlsplit(controller.origin.url), controller.member
    if url.scheme != "https":
        return
    # Replacing the authorities writes a folder for each node, under its name.
    if member.name == "origin":
        raise WeightlineError(Code.CONFLICT, "the name origin is in use; choose another --name")
    if url.netloc in (urlsplit(member.api).netloc, member.address, member.etcd_client, member.etcd_peer):
        raise WeightlineError(Code.CONFLICT, f"the origin already uses {url.netloc}")


def await_predecessors(home: Path, present: Iterable[MemberConfig], cluster: str) -> None:
    """A sole controller's successor has nobody else to say where the catalog is, or whose it is."""
    controller = config.load(home / CONFIG_NAME, ControllerConfig)
    leaving = tuple(each for each in present if each.etcd_peer != controller.member.etcd_peer)
    remember_predecessors(controller, leaving)
    lasting.remember(controller, lasting.Lasting(cluster))


def note_purpose(home: Path, old: str | None) -> None:
    write_secret(home / _REPLACES, (old or "").encode())


def was_made_for(home: Path, old: str | None) -> bool:
    """Whether an earlier run made this folder to replace that controller, or with None to add one."""
    return (home / _REPLACES).is_file() and (home / _REPLACES).read_text() == (old or "")


def update_cluster_file(folder: Path, members: Sequence[MemberConfig]) -> None:
    path = folder / "cluster.json"
    if path.exists():
        described = json.loads(path.read_bytes()) | {"api": [member.api for member in members]}
        write_secret(path, msgspec.json.format(msgspec.json.encode(described)) + b"\n", durable=True)
