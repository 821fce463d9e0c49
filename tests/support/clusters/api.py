"""Plain HTTP to one controller, with none of the client's help."""

import json
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection, HTTPMessage, HTTPResponse
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from tests.support.clusters.local import PATIENCE_S
from weightline.client import ClusterFile
from weightline.lab.cluster import LocalCluster


class Reply(NamedTuple):
    status: int
    body: Any
    headers: HTTPMessage

    @property
    def refusal(self) -> tuple[int, str]:
        return self.status, self.body["reason"]["code"]

    @property
    def message(self) -> str:
        return self.body["reason"]["message"]


class Event(NamedTuple):
    id: str
    start: dict[str, Any]


class Http:
    def __init__(self, cluster: LocalCluster, controller: int = 0, token: str | None = None) -> None:
        described = ClusterFile.load(cluster.layout.cluster_file)
        self.url = described.api[controller]
        self.token = described.token if token is None else token

    def __call__(self, method: str, path: str, body: object = None, **headers: str) -> Reply:
        with self.open(method, path, body, **headers) as response:
            text = response.read()
        is_json = response.headers.get_content_type() == "application/json"
        return Reply(response.status, json.loads(text) if is_json else text.decode(), response.headers)

    @contextmanager
    def open(self, method: str, path: str, body: object = None, **headers: str) -> Iterator[HTTPResponse]:
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        if self.token:
            headers["Authorization"] = f"Bearer {self.token}"
        with closing(HTTPConnection(urlsplit(self.url).netloc, timeout=PATIENCE_S)) as connection:
            encoded = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, path, encoded, headers)
            yield connection.getresponse()

    def pages(self, path: str) -> Iterator[list[Any]]:
        """`path` has a query already."""
        cursor = ""
        while cursor is not None:
            page = self("GET", f"{path}&cursor={cursor}").body
            yield page["items"]
            cursor = page["next"]

    def all(self, path: str) -> list[Any]:
        return [item for page in self.pages(path) for item in page]


def read_events(response: HTTPResponse) -> Iterator[Event]:
    assert response.status == 200, response.read()
    fields: dict[str, str] = {}
    for line in response:
        name, _, value = line.decode().rstrip("\n").partition(": ")
        fields[name] = value
        if line == b"\n":
            if fields.get("event") == "start":
                yield Event(fields["id"], json.loads(fields["data"]))
            fields = {}
