"""Turning a blueprint into each node's configuration and credentials."""

import json
from pathlib import Path
from typing import Any

import msgspec

from weightline.agent.host import default_memory_bytes
from weightline.common import config
from weightline.common.config import ControllerConfig, MemberConfig
from weightline.common.files import write_secret
from weightline.etcd.supervisor.replica import allow_bootstrap
from weightline.install.cluster import Installation
from weightline.lab.addresses import LOCALHOST
from weightline.lab.blueprint import Blueprint, Kind, Layout, Node


def provision(layout: Layout, blueprint: Blueprint) -> None:
    """Makes a new cluster's secrets and files."""
    members = [
        MemberConfig(
            name=node.name,
            api=node.url,
            address=node.addresses["nodes"],
            etcd_client=node.addresses["etcd_client"],
            etcd_peer=node.addresses["switch"],
        )
        for node in blueprint.of(Kind.CONTROLLER)
    ]
    installation = Installation(layout.configs, members, blueprint.of(Kind.ORIGIN)[0].url)
    for node in blueprint.nodes:
        match node.role:
            case Kind.ORIGIN:
                installation.add_origin(**_settings(layout, blueprint, node))
            case Kind.CONTROLLER:
                path = installation.add_controller(node.name, **_settings(layout, blueprint, node))
                allow_bootstrap(config.load(path, ControllerConfig))
            case Kind.AGENT:
                installation.add_agent(node.name, **_settings(layout, blueprint, node))
    _write_json(layout.blueprint, blueprint)
    installation.write_cluster_file(layout.cluster_file, nodes=_describe_nodes(layout, blueprint))


def amend(layout: Layout, blueprint: Blueprint) -> None:
    """Gives a cluster new options or a new place, and keeps its secrets."""
    for node in blueprint.of(Kind.ORIGIN, Kind.CONTROLLER, Kind.AGENT):
        path = layout.config(node.name)
        table = msgspec.toml.decode(path.read_text("utf-8-sig")) | _settings(layout, blueprint, node)
        table.pop("policy", None)
        write_secret(path, msgspec.toml.encode({k: v for k, v in table.items() if v is not None}))
    described = json.loads(layout.cluster_file.read_bytes())
    _write_json(layout.cluster_file, described | {"nodes": _describe_nodes(layout, blueprint)})
    _write_json(layout.blueprint, blueprint)


def _settings(layout: Layout, blueprint: Blueprint, node: Node) -> dict[str, Any]:
    options, addresses = blueprint.options, node.addresses
    common = {"dir": str(layout.disk(node.name)), "gate_file": str(layout.gate_file(node.name))}
    if node.role is Kind.ORIGIN:
        pace = {"bytes_per_s": options.origin_bytes_per_s, "far": options.far_origin}
        return common | {"listen": addresses["http"]} | pace
    if node.role is Kind.CONTROLLER:
        return common | {
            "listen_etcd_peer": addresses["etcd_peer"],
            "dead_after_s": options.dead_after_s,
            "link_bytes_per_s": options.link_bytes_per_s,
            "rack_bytes_per_s": options.rack_bytes_per_s,
            "origin_bytes_per_s": options.origin_bytes_per_s,
            "local": True,
        }
    memory_share = default_memory_bytes() // options.machines
    return common | {
        "rack": node.rack,
        "gpus": options.gpus,
        "disk_bytes": options.disk_bytes,
        "memory_bytes": memory_share if options.memory_bytes is None else options.memory_bytes,
        "peer_address": addresses["peer"],
        "metrics_address": addresses["http"],
        "host": LOCALHOST,
        "runtimes_file": options.runtimes,
        "default_runtime": "checksum",
        # On real machines, the other nodes' disks and keys would be out of a server's reach.
        "hide": [str(path) for path in (layout.disks, layout.configs, layout.cluster_file)],
        "link_bytes_per_s": options.slow.get(int(node.name[1:]), options.link_bytes_per_s),
        "disk_bytes_per_s": options.disk_bytes_per_s,
        "rack_bytes_per_s": options.rack_bytes_per_s,
        "rack_link_file": str(layout.rack_link(str(node.rack))) if options.rack_bytes_per_s else None,
    }


def _describe_nodes(layout: Layout, blueprint: Blueprint) -> list[dict[str, str]]:
    return [
        {
            "name": node.name,
            "role": node.role,
            **({"rack": node.rack} if node.rack else {}),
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
