"""Turning a blueprint into each node's configuration and credentials."""

import asyncio
import json
from collections.abc import Sequence
from pathlib import Path
from secrets import token_hex
from typing import Any

import msgspec

from weightline.agent.host import default_memory_bytes
from weightline.common import config
from weightline.common.config import ControllerConfig, MemberConfig, OriginAccess
from weightline.common.files import write_secret
from weightline.etcd.supervisor.replica import allow_bootstrap
from weightline.install.cluster import Installation
from weightline.lab.addresses import LOCALHOST
from weightline.lab.blueprint import Blueprint, Kind, Layout, Node
from weightline.origin.bucket import Bucket
from weightline.origin.register import SHELVES, Shelf
from weightline.origin.tasks import in_parallel
from weightline.records.mirrors import SECOND_FOLDER
from weightline.records.sites import Site


def provision(layout: Layout, blueprint: Blueprint) -> None:
    """Makes a new cluster's secrets and files. Sites share their tokens, but no authority."""
    (origin, *mirrors), first = blueprint.of(Kind.ORIGIN), None
    fleet, records = token_hex(8), []
    for site in blueprint.options.site_names:
        given = blueprint.options.site(site)
        controllers = blueprint.in_site(site, Kind.CONTROLLER)
        members = [
            MemberConfig(
                name=node.name,
                api=node.url,
                address=node.addresses["nodes"],
                etcd_client=node.addresses["etcd_client"],
                etcd_peer=node.addresses["switch"],
            )
            for node in controllers
        ]
        installation = Installation(
            layout.configs, members, origin.url, site=site, sharing=first, guest=given.guest
        )
        if first is None:
            first = installation
            for store in (origin, *mirrors):
                installation.add_origin(name=store.name, **_settings(layout, blueprint, store))
            installation.write_cluster_file(layout.cluster_file)
        for node in controllers:
            path = installation.add_controller(node.name, **_settings(layout, blueprint, node))
            allow_bootstrap(config.load(path, ControllerConfig))
        for node in blueprint.in_site(site, Kind.AGENT):
            installation.add_agent(node.name, **_settings(layout, blueprint, node))
        if site:
            layout.cluster_file_of(site).parent.mkdir(parents=True, exist_ok=True)
            installation.write_cluster_file(layout.cluster_file_of(site))
            addresses, authority = tuple(member.address for member in members), installation.authority
            records.append(
                Site(site, given.region or "", False, given.guest, authority, addresses, fleet=fleet)
            )
    if records:
        _write_json(layout.site_records, records)
    _record(layout, blueprint)


def begin_register(layout: Layout, blueprint: Blueprint) -> None:
    """Gives new sites the empty register of names that a real fleet gets with its first invitation."""
    records = msgspec.json.decode(layout.site_records.read_bytes(), type=list[Site])
    site = next(each for each in records if not each.guest)
    controller = blueprint.in_site(site.name, Kind.CONTROLLER)[0]
    bucket = Bucket(config.load(layout.config(controller.name), ControllerConfig).origin)
    shelves = (Shelf(bucket, site.fleet, number) for number in range(SHELVES))
    asyncio.run(in_parallel(lambda shelf: shelf.enter([], are_all=True), shelves))


def provision_machines(layout: Layout, blueprint: Blueprint, machines: Sequence[Node]) -> None:
    """For machines of one site that are new in the blueprint."""
    controller = blueprint.in_site(machines[0].site, Kind.CONTROLLER)[0]
    installation = Installation.reopen(layout.configs, controller.name)
    for node in machines:
        installation.add_agent(node.name, **_settings(layout, blueprint, node))
    _record(layout, blueprint)


def amend(layout: Layout, blueprint: Blueprint) -> None:
    """Gives a cluster new options or a new place, and keeps its secrets."""
    for node in blueprint.of(Kind.ORIGIN, Kind.CONTROLLER, Kind.AGENT):
        path = layout.config(node.name)
        table = msgspec.toml.decode(path.read_text("utf-8-sig")) | _settings(layout, blueprint, node)
        table.pop("policy", None)
        write_secret(path, msgspec.toml.encode({k: v for k, v in table.items() if v is not None}))
    _record(layout, blueprint)


def _record(layout: Layout, blueprint: Blueprint) -> None:
    """Writes the blueprint, and lists the nodes in the cluster files."""
    nodes = _describe_nodes(layout, blueprint)
    sites = {site.name: str(layout.cluster_file_of(site.name)) for site in blueprint.options.sites}
    listings: dict[Path, dict[str, object]] = {layout.cluster_file: {"nodes": nodes}}
    for site in sites:
        listings[layout.cluster_file]["sites"] = sites
        own = [node for node in nodes if node["site"] in (site, None)]
        listings[layout.cluster_file_of(site)] = {"nodes": own}
    for path, listing in listings.items():
        _write_json(path, json.loads(path.read_bytes()) | listing)
    _write_json(layout.blueprint, blueprint)


def _settings(layout: Layout, blueprint: Blueprint, node: Node) -> dict[str, Any]:
    options, addresses = blueprint.options, node.addresses
    common = {"dir": str(layout.disk(node.name)), "gate_file": str(layout.gate_file(node.name))}
    if node.role is Kind.ORIGIN:
        pace = {"bytes_per_s": options.origin_bytes_per_s, "far": options.far_origin}
        second = str(layout.disk(node.name) / "mirror-data") if options.mirror == "same-device" else None
        return common | {"listen": addresses["http"], "mirror_dir": second} | pace
    if node.role is Kind.CONTROLLER:
        from_origin = filter(None, (options.origin_bytes_per_s, options.wan_of(node.site)))
        has_mirror = options.mirror and not options.site(node.site).guest
        mirror_url = blueprint.of(Kind.ORIGIN)[-1].url + ("" if options.mirror is True else SECOND_FOLDER)
        return common | {
            "listen_etcd_peer": addresses["etcd_peer"],
            "dead_after_s": options.dead_after_s,
            "link_bytes_per_s": options.link_in(node.site),
            "rack_bytes_per_s": options.rack_bytes_per_s,
            "origin_bytes_per_s": min(from_origin, default=None),
            "wan_bytes_per_s": options.wan_of(node.site),
            "local": True,
            "mirror": OriginAccess(url=mirror_url) if has_mirror else None,
            "site": node.site,
            "region": options.site(node.site).region,
            "sites_file": str(layout.site_records) if node.site else None,
        }
    memory_share = default_memory_bytes() // sum(map(options.machines_in, options.site_names))
    secrets = [layout.disks, layout.configs, layout.cluster_file, *([layout.sites] if node.site else [])]
    return common | {
        "rack": node.rack,
        "gpus": options.gpus,
        "disk_bytes": options.disk_bytes,
        "memory_bytes": memory_share if options.memory_bytes is None else options.memory_bytes,
        "peer_address": addresses["peer"],
        "gateway": addresses.get("gateway") if _is_gateway(blueprint, node) else None,
        "metrics_address": addresses["http"],
        "host": LOCALHOST,
        "runtimes_file": options.runtimes,
        "default_runtime": "checksum",
        # On real machines, the other nodes' disks and keys would be out of a server's reach.
        "hide": list(map(str, secrets)),
        "link_bytes_per_s": options.slow.get(int(node.name[1:]), options.link_in(node.site)),
        "disk_bytes_per_s": options.disk_bytes_per_s,
        "rack_bytes_per_s": options.rack_bytes_per_s,
        "rack_link_file": str(layout.rack_link(str(node.rack), node.site))
        if options.rack_bytes_per_s
        else None,
    }


def _is_gateway(blueprint: Blueprint, node: Node) -> bool:
    most = blueprint.options.site(node.site).gateways
    return most is None or node in blueprint.in_site(node.site, Kind.AGENT)[:most]


def _describe_nodes(layout: Layout, blueprint: Blueprint) -> list[dict[str, str | None]]:
    return [
        {
            "name": node.name,
            "role": node.role,
            **({"rack": node.rack} if node.rack else {}),
            **({"site": node.site} if blueprint.options.sites else {}),
            "dir": str(layout.disk(node.name)),
            "metrics": f"{node.url}/metrics",
            "config": str(layout.config(node.name)),
            "log": str(layout.log(node.name)),
        }
        for role in (Kind.AGENT, Kind.CONTROLLER, Kind.ORIGIN)
        for node in blueprint.of(role)
    ]


def _write_json(path: Path, value: object) -> None:
    write_secret(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n")
