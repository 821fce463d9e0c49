"""Small workloads, written as a user writes them."""

import json
from pathlib import Path

MB = 1_000_000


def model(version: str, size: int, content: int, **more: object) -> dict:
    files = [{"path": "weights.bin", "bytes": size, "content": content}]
    return {"version": version, "gpus": 8, "warm": 0, "files": files} | more


def start(at_s: float, version: str, replicas: int = 1, hold_s: float = 600, **more: object) -> dict:
    return {"at_s": at_s, "do": "start", "version": version, "replicas": replicas, "hold_s": hold_s} | more


def event(at_s: float, do: str, version: str, **more: object) -> dict:
    return {"at_s": at_s, "do": do, "version": version} | more


def fault(at_s: float, kind: str, target: str, for_s: float, **more: object) -> dict:
    return {"at_s": at_s, "do": "fault", "kind": kind, "target": target, "for_s": for_s} | more


def lone_fleet(machines: int = 2, **more: object) -> dict:
    rates = {"link_bytes_per_s": 8 * MB, "origin_bytes_per_s": 32 * MB}
    return (
        {"machines": machines, "racks": 1, "gpus": 8, "disk_bytes": 20 * MB, "controllers": 1} | rates | more
    )


def two_sites(**more: object) -> dict:
    """`near` has m0 and m1, and `far` has m2 and m3 behind a link of 1 MB/s."""
    sites = [
        {
            "name": "near",
            "region": "eu",
            "machines": 2,
            "link_bytes_per_s": 8 * MB,
            "wan_bytes_per_s": 4 * MB,
        },
        {
            "name": "far",
            "region": "ap",
            "machines": 2,
            "link_bytes_per_s": 8 * MB,
            "wan_bytes_per_s": "1MB/s",
        },
    ]
    trips = [{"between": ["origin", "far"], "ms": 100}]
    fleet = {"gpus": 8, "disk_bytes": 20 * MB, "origin_bytes_per_s": 32 * MB, "controllers": 1}
    return fleet | {"sites": sites, "round_trips": trips} | more


def write_workload(folder: Path, fleet: dict, models: list[dict], events: list[dict], **more: object) -> Path:
    path = folder / "workload.json"
    path.write_text(json.dumps({"name": "test", "fleet": fleet, "models": models, "events": events} | more))
    return path
