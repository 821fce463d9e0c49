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
from weightline.install.addresses import CONTROLLER_PORT, ORIGIN_PORT, Endpoint
from weightline.install.cluster import Installation
from weightline.policy.sites.membership import check_free
from weightline.records.base import Data
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import NO_ORIGIN, Site, check_site_name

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
    folder: Path,
    controllers: Sequence[str],
    origin: str | Path,
    origin_options: dict[str, str],
    **settings: Any,
) -> list[NodeFolder]:
    """`settings` are for controllers.

    `origin` is a bucket's URL, the host of Weightline's own origin, or another site's controller's folder.
    """
    _check_names(settings.get("site"), settings.get("region"))
    endpoints = [Endpoint.parse("--controller", text, CONTROLLER_PORT) for text in controllers]
    lender = origin_endpoint = None
    if isinstance(origin, Path):
        lender = config.load(origin / config.CONFIG_NAME, ControllerConfig)
        origin, origin_options = lender.origin.url, lender.origin.options | origin_options
    elif origin != NO_ORIGIN and not _is_bucket(origin):
        origin_endpoint = Endpoint.parse("--origin", origin, ORIGIN_PORT)
    _check_endpoints(endpoints, origin_endpoint)
    _check_options(origin, origin_options)
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise WeightlineError(
            Code.BAD_CONFIG, f"{folder} is not an empty folder, and may hold a cluster's keys; name a new one"
        )

    # Built aside and renamed, so that a failure leaves nothing that looks like a cluster.
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    draft = Path(mkdtemp(dir=folder))
    try:
        members = [member_at(f"c{index}", endpoint) for index, endpoint in enumerate(endpoints)]
        url = origin_endpoint.url if origin_endpoint else origin
        installation = Installation(
            draft, members, url, origin_options, own_origin=origin_endpoint is not None
        )
        if lender and lender.origin.token_file:
            installation.share_origin_of(lender)
        for member, endpoint in zip(members, endpoints, strict=True):
            path = installation.add_controller(member.name, "data", **listeners_at(endpoint), **settings)
            allow_bootstrap(config.load(path, ControllerConfig))
        shutil.copy(path, draft / CONTROLLER_TEMPLATE)
        if origin_endpoint:
            installation.add_origin("data", origin_endpoint.listen())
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
        NodeFolder(member.name, "controller", endpoint.host, str(folder / member.name))
        for member, endpoint in zip(members, endpoints, strict=True)
    ]
    if origin_endpoint:
        nodes.append(NodeFolder("origin", "origin", origin_endpoint.host, str(folder / "origin")))
    return nodes


def member_at(name: str, endpoint: Endpoint) -> MemberConfig:
    return MemberConfig(
        name=name,
        api=endpoint.url,
        address=endpoint.address(1),
        etcd_client=endpoint.address(2),
        etcd_peer=endpoint.address(3),
    )


def listeners_at(endpoint: Endpoint) -> dict[str, Any]:
    # To etcd, 0.0.0.0 means both address families, and it works on a host without IPv6 too.
    etcd = (
        endpoint if ":" in endpoint.host or is_loopback(endpoint.host) else Endpoint("0.0.0.0", endpoint.port)
    )
    return {
        "listen_api": endpoint.listen(0),
        "listen": endpoint.listen(1),
        "listen_etcd_client": etcd.listen(2),
        "listen_etcd_peer": etcd.listen(3),
    }


def _check_names(site: str | None, region: str | None) -> None:
    if site is not None:
        check_site_name("site", site)
        check_free({}, Site(site, region or ""))
    elif region is not None:
        raise WeightlineError(Code.BAD_CONFIG, "--region is a site's, so give --site too")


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


def _check_endpoints(controllers: list[Endpoint], origin: Endpoint | None) -> None:
    if len(controllers) not in (1, 3, 5, 7):
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"{len(controllers)} controllers survive no more failures than one fewer would; "
            "give --controller 3 or 5 times (or once, for a trial)",
        )
    used = [endpoint.address(offset) for endpoint in controllers for offset in range(4)]
    used += [origin.address()] if origin else []
    if twice := next((address for address in used if used.count(address) > 1), None):
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"{twice} would be used twice: a controller takes PORT to PORT+3, so give each its HOST:PORT",
        )
    if len({is_loopback(endpoint.host) for endpoint in [*controllers, *filter(None, [origin])]}) > 1:
        raise WeightlineError(
            Code.BAD_CONFIG, "other machines cannot reach a loopback host; give every node its real host name"
        )
