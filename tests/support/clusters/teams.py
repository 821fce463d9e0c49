"""Callers with named tokens."""

import json
from pathlib import Path

from weightline.client import Client
from weightline.lab.cluster import LocalCluster


def file_with(cluster: LocalCluster, token: str) -> Path:
    """The cluster's file with only its token replaced, as an operator would hand it out."""
    path = cluster.layout.cluster_file.with_name(f"cluster-{token[-8:]}.json")
    path.write_text(json.dumps(json.loads(cluster.layout.cluster_file.read_text()) | {"token": token}))
    return path


def client_with(cluster: LocalCluster, token: str) -> Client:
    return Client.from_file(file_with(cluster, token))
