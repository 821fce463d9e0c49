"""Everything that a new real cluster needs, written into one folder."""

import shutil
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from tempfile import mkdtemp
from typing import Any
from urllib.parse import urlsplit

from weightline.common import config
from weightline.common.config import ControllerConfig, MemberConfig, is_loopback
from weightline.common.files import sync, write_secret
from weightline.etcd.supervisor.replica import allow_bootstrap
from weightline.install.addresses import CONTROLLER_PORT, ORIGIN_PORT, Site
from weightline.install.cluster import Installation
from weightline.records.base import Data
from weightline.records.reasons import Code, WeightlineError

CONTROLLER_TEMPLATE = "authorities/controller.toml"
FIRST_TOKEN_DAYS = 30
_BUCKET_SCHEMES = ("s3", "gs", "az")
_SECRET_WORDS = ("secret", "password", "token", "access_key", "account_key", "sas_key")


class NodeFolder(Data):
    name: str
    role: str
    host: str
    folder: str


def initialise(
    folder: Path, controllers: Sequence[str], origin: str, origin_options: dict[str, str], **settings: Any
) -> list[NodeFolder]:
    """`origin` is a bucket's URL, or the host of Weightline's own origin. `settings` are for controllers."""
    sites = [Site.parse("--controller", text, CONTROLLER_PORT) for text in controllers]
    origin_site = None if _is_bucket(origin) else Site.parse("--origin", origin, ORIGIN_PORT)
    _check_sites(sites, origin_site)
    _check_options(origin, origin_options)
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise WeightlineError(
            Code.BAD_CONFIG, f"{folder} is not an empty folder, and may hold a cluster's keys; name a new one"
        )

    # Built aside and renamed, so that a failure leaves nothing that looks like a cluster.
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    draft = Path(mkdtemp(dir=folder))
    try:
        members = [member_at(f"c{index}", site) for index, site in enumerate(sites)]
        url = origin_site.url if origin_site else origin
        installation = Installation(draft, members, url, origin_options, own_origin=origin_site is not None)
        for member, site in zip(members, sites, strict=True):
            path = installation.add_controller(member.name, "data", **listeners_at(site), **settings)
            allow_bootstrap(config.load(path, ControllerConfig))
        shutil.copy(path, draft / CONTROLLER_TEMPLATE)
        if origin_site:
            installation.add_origin("data", origin_site.listen())
        installation.write_cluster_file(draft / "cluster.json")
        write_secret(draft / "join.token", f"{installation.join_token(FIRST_TOKEN_DAYS)}\n".encode())
        write_secret(draft / "gate.token", f"{installation.tokens.gate[0]}\n".encode())
        for made in draft.rglob("*"):
            sync(made)
        for entry in list(draft.iterdir()):
            entry.rename(folder / entry.name)
        sync(folder)
    finally:
        shutil.rmtree(draft)
    nodes = [
        NodeFolder(member.name, "controller", site.host, str(folder / member.name))
        for member, site in zip(members, sites, strict=True)
    ]
    if origin_site:
        nodes.append(NodeFolder("origin", "origin", origin_site.host, str(folder / "origin")))
    return nodes


def member_at(name: str, site: Site) -> MemberConfig:
    return MemberConfig(
        name=name,
        api=site.url,
        address=site.address(1),
        etcd_client=site.address(2),
        etcd_peer=site.address(3),
    )


def listeners_at(site: Site) -> dict[str, Any]:
    # To etcd, 0.0.0.0 means both address families, and it works on a host without IPv6 too.
    etcd = site if ":" in site.host or is_loopback(site.host) else Site("0.0.0.0", site.port)
    return {
        "listen_api": site.listen(0),
        "listen": site.listen(1),
        "listen_etcd_client": etcd.listen(2),
        "listen_etcd_peer": etcd.listen(3),
    }


def _is_bucket(origin: str) -> bool:
    is_path = "/" in origin.rstrip("/")
    scheme = urlsplit(origin).scheme if "://" in origin else None if is_path else "https"
    if scheme not in (*_BUCKET_SCHEMES, "http", "https"):
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"--origin {origin}: write s3://, gs:// or az://BUCKET/PREFIX, or the origin's host",
        )
    return scheme in _BUCKET_SCHEMES


def _check_options(origin: str, options: dict[str, str]) -> None:
    """Checks the bucket's options now, before they are written into every node's folder."""
    from obstore.exceptions import GenericError, UnknownConfigurationKeyError
    from obstore.store import from_url

    for option in options:
        if any(word in option.lower() for word in _SECRET_WORDS):
            raise WeightlineError(
                Code.BAD_CONFIG,
                f"--origin-option {option} would reach every node and client; "
                "give each its own storage credentials through its environment",
            )
        if not _is_bucket(origin):
            raise WeightlineError(
                Code.BAD_CONFIG,
                "--origin-option is for a bucket; write --origin s3://BUCKET, or leave it out",
            )
        try:
            # This makes no request. Other settings that it finds missing may be in the nodes' environment.
            with suppress(GenericError):
                known: Any = {} if option == "allow_http" else {option: options[option]}
                from_url(origin, config=known)
        except UnknownConfigurationKeyError:
            raise WeightlineError(
                Code.BAD_CONFIG, f"--origin-option {option} is not an option that obstore has for {origin}"
            ) from None


def _check_sites(controllers: list[Site], origin: Site | None) -> None:
    if len(controllers) not in (1, 3, 5, 7):
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"{len(controllers)} controllers survive no more failures than one fewer would; "
            "give --controller 3 or 5 times (or once, for a trial)",
        )
    used = [site.address(offset) for site in controllers for offset in range(4)]
    used += [origin.address()] if origin else []
    if twice := next((address for address in used if used.count(address) > 1), None):
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"{twice} would be used twice: a controller takes PORT to PORT+3, so give each its HOST:PORT",
        )
    if len({is_loopback(site.host) for site in [*controllers, *filter(None, [origin])]}) > 1:
        raise WeightlineError(
            Code.BAD_CONFIG, "other machines cannot reach a loopback host; give every node its real host name"
        )
