"""A mock registry of images."""

import hashlib
import io
import json
import tarfile

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

MANIFEST, INDEX = (f"application/vnd.oci.image.{kind}.v1+json" for kind in ("manifest", "index"))


def described(content: bytes, kind: str) -> dict:
    return {
        "mediaType": kind,
        "digest": f"sha256:{hashlib.sha256(content).hexdigest()}",
        "size": len(content),
    }


def tar(entries: dict[str, bytes | str | None], mode: str = "w:gz") -> bytes:
    """Bytes are a file, a string is a link, and None is a folder."""
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode=mode) as archive:
        for name, content in entries.items():
            member = tarfile.TarInfo(name)
            if isinstance(content, bytes):
                member.size = len(content)
            else:
                member.type, member.linkname = (
                    (tarfile.SYMTYPE, content) if content else (tarfile.DIRTYPE, "")
                )
            archive.addfile(member, io.BytesIO(content) if isinstance(content, bytes) else None)
    return buffer.getvalue()


LAYER, CONFIG = (f"application/vnd.oci.image.{kind}" for kind in ("layer.v1.tar", "config.v1+json"))


TITLE = "org.opencontainers.image.title"


class Images:
    """A registry with one tag."""

    url = ""

    def __init__(self) -> None:
        self.blobs: dict[str, bytes] = {}

    def blob(self, content: bytes, kind: str = LAYER, title: str | None = None) -> dict:
        self.blobs[(blob := described(content, kind))["digest"]] = content
        return blob | {"annotations": {TITLE: title} if title else {}}

    def tag(self, kind: str, **fields: object) -> dict:
        self.blobs["1"] = json.dumps(fields).encode()
        return self.blob(self.blobs["1"], kind)

    def image(self, *layers: dict) -> dict:
        config = {"rootfs": {"type": "layers", "diff_ids": [layer["digest"] for layer in layers]}}
        return self.tag(MANIFEST, config=self.blob(json.dumps(config).encode(), CONFIG), layers=layers)

    def of(self, *layers: dict) -> str:
        self.image(*(self.blob(tar(entries)) for entries in layers))
        return self.url


@pytest.fixture
async def images():
    held = Images()

    async def handle(request):
        return web.Response(body=held.blobs[request.path.rpartition("/")[2]])

    async with RawTestServer(handle) as server:
        held.url = f"oci://127.0.0.1:{server.port}/m:1"
        yield held
