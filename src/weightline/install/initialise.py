"""Everything that a new real cluster needs, written into one folder."""

import shutil
from collections.abc import Sequence
from pathlib import Path
from tempfile import mkdtemp
from typing import Any

from weightline.common import config
from weightline.common.config import ControllerConfig, MemberConfig, OriginAccess, is_loopback
from weightline.common.files import sync, write_secret
from weightline.etcd.supervisor.replica import allow_bootstrap
from weightline.install.addresses import CONTROLLER_PORT, ORIGIN_PORT, Endpoint
from weightline.install.cluster import Installation
from weightline.origin.addresses import check_options, is_bucket
from weightline.policy.sites.membership import check_free
from weightline.records.base import Data
from weightline.records.mirrors import FIRST_NAME, SECOND_FOLDER
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import NO_ORIGIN, Site, check_site_name

CONTROLLER_TEMPLATE = "authorities/controller.toml"
OWN_MIRRORS = "authorities/mirrors"
FIRST_TOKEN_DAYS = 30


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
    mirror: str | None = None,
    mirror_options: dict[str, str] | None = None,
    **settings: Any,
) -> list[NodeFolder]:
    """`settings` are for controllers.

    `origin` is a bucket's URL, the host of Weightline's own origin, or another site's controller's folder.
    `mirror` is a bucket's URL, a host, the own origin's second folder, or `none`.
    """
    _check_names(settings.get("site"), settings.get("region"))
    endpoints = [Endpoint.parse("--controller", text, CONTROLLER_PORT) for text in controllers]
    lender = origin_endpoint = None
    if isinstance(origin, Path):
        lender = config.load(origin / config.CONFIG_NAME, ControllerConfig)
        origin, origin_options = lender.origin.url, lender.origin.options | origin_options
    elif origin != NO_ORIGIN and not is_bucket("origin", origin):
        origin_endpoint = Endpoint.parse("--origin", origin, ORIGIN_PORT)
    shares = lender is not None or origin == NO_ORIGIN
    access, mirror_endpoint, second_folder = _mirror_for(
        mirror, mirror_options or {}, origin_endpoint, shares
    )
    stores = {
        name: each for name, each in (("origin", origin_endpoint), (FIRST_NAME, mirror_endpoint)) if each
    }
    _check_endpoints(endpoints, [*stores.values()])
    if access and (access.url.rstrip("/"), access.options) == (origin.rstrip("/"), origin_options):
        raise WeightlineError(Code.BAD_CONFIG, f"--mirror {mirror} is the origin itself; name another store")
    check_options("origin", origin, origin_options)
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
        installation = Installation(draft, members, url, origin_options, own_origin=bool(stores))
        if lender and lender.origin.token_file:
            installation.share_origin_of(lender)
        for member, endpoint in zip(members, endpoints, strict=True):
            path = installation.add_controller(
                member.name, "data", mirror=access, **listeners_at(endpoint), **settings
            )
            allow_bootstrap(config.load(path, ControllerConfig))
        shutil.copy(path, draft / CONTROLLER_TEMPLATE)
        for name, store in stores.items():
            installation.add_origin("data", store.listen(), name, store.url, mirror_dir=second_folder)
        if mirror_endpoint:
            note_own_mirror(draft, FIRST_NAME, mirror_endpoint.url)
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
    return nodes + [
        NodeFolder(name, "origin", each.host, str(folder / name)) for name, each in stores.items()
    ]


def note_own_mirror(folder: Path, name: str, url: str) -> None:
    """So that it gets a certificate when the authorities are replaced."""
    (folder / OWN_MIRRORS).mkdir(mode=0o700, exist_ok=True)
    write_secret(folder / OWN_MIRRORS / name, url.encode())


def _mirror_for(
    given: str | None, options: dict[str, str], origin: Endpoint | None, shares_origin: bool
) -> tuple[OriginAccess | None, Endpoint | None, str | None]:
    """The mirror, its host if it is a further `weightline origin`, and the origin's second folder."""
    if given not in (None, "none") and shares_origin:
        raise WeightlineError(
            Code.BAD_CONFIG, "a site gets its fleet's mirrors when it joins; leave out --mirror"
        )
    is_folder = given.startswith(("/", ".")) if given else origin is not None
    if options and (is_folder or given in (None, "none")):
        raise WeightlineError(Code.BAD_CONFIG, "--mirror-option is for a bucket; give --mirror s3://BUCKET")
    if is_folder and origin:
        return OriginAccess(url=origin.url + SECOND_FOLDER), None, given or "mirror-data"
    if given is None or given == "none":
        return None, None, None
    check_options("mirror", given, options)
    endpoint = None if is_bucket("mirror", given) else Endpoint.parse("--mirror", given, ORIGIN_PORT)
    return OriginAccess(url=endpoint.url if endpoint else given, options=options), endpoint, None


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


def _check_endpoints(controllers: list[Endpoint], stores: list[Endpoint]) -> None:
    if len(controllers) not in (1, 3, 5, 7):
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"{len(controllers)} controllers survive no more failures than one fewer would; "
            "give --controller 3 or 5 times (or once, for a trial)",
        )
    used = [endpoint.address(offset) for endpoint in controllers for offset in range(4)]
    used += [store.address() for store in stores]
    if twice := next((address for address in used if used.count(address) > 1), None):
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"{twice} would be used twice: a controller takes PORT to PORT+3, so give each its HOST:PORT",
        )
    if len({is_loopback(endpoint.host) for endpoint in [*controllers, *stores]}) > 1:
        raise WeightlineError(
            Code.BAD_CONFIG, "other machines cannot reach a loopback host; give every node its real host name"
        )
