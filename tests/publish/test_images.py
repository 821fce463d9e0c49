"""Images and their layers are read as a container runtime reads them, or are refused."""

import gzip
import json

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.publish.test_registry import INDEX, MANIFEST, described, published, tar
from weightline.records.reasons import WeightlineError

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


@pytest.mark.parametrize("folder", ["", "/models"])
async def test_an_images_layers_are_archives_even_with_titles(origin, images, folder):
    base = images.blob(tar({"bin/sh": b"sh", "models/w": b"old", "models/config": b"c"}))
    images.image(base, images.blob(tar({"models/w": b"new"}, "w"), title="w"))
    assert await published(origin, images.url + folder) == {"w": b"new", "config": b"c"}


async def test_a_model_packs_tar_layer_is_an_archive_even_with_only_a_title(origin, images):
    layer = images.blob(tar({"w": b"w"}, "w"), "application/vnd.cncf.model.weight.v1.tar", "w")
    images.tag(MANIFEST, layers=[layer])
    assert await published(origin, images.url) == {"w": b"w"}


@pytest.mark.parametrize(
    ("upper", "folder", "problem"),
    [
        ({"models": "/opt/v2"}, "", ":TAG/opt/v2"),
        ({"models": "opt"}, "/models/a", ":TAG/opt/a"),
        ({"models/a": "../opt"}, "/models/a", ":TAG/opt"),
        ({"models": b"a file"}, "/models/a", "has no files"),
        ({"models/a": "/opt"}, "", "'a' is not a file"),
        ({"models/a/w/x": b"x"}, "", "which is no folder"),
    ],
)
async def test_files_that_an_upper_layer_has_replaced_are_not_taken(origin, images, upper, folder, problem):
    with pytest.raises(WeightlineError, match=problem):
        await published(origin, images.of({"models/a/w": b"old"}, upper) + folder)


async def test_a_file_replaces_a_folder_that_has_no_entry_of_its_own(origin, images):
    url = images.of({"models/a/w": b"old"}, {"models/a": b"new"})
    assert await published(origin, url) == {"a": b"new"}


async def test_links_are_followed_name_by_name(origin, images):
    layer = {"models/x": b"wrong", "models/a/x": b"right", "models/a/b": None, "models/deep": "a/b"}
    url = images.of(layer | {"models/w": "deep/../x"})
    assert (await published(origin, url, exclude=["deep"]))["w"] == b"right"


WHOLE = tar({"models/a": b"a", "models/b": b"b"}, "w")


@pytest.mark.parametrize(
    "layer",
    [
        WHOLE[:1030] + b"X" + WHOLE[1031:],
        WHOLE[:1100],
        WHOLE[:1024] + bytes(512) + WHOLE[1536:],
        gzip.compress(WHOLE[:1100], mtime=0),
        gzip.compress(WHOLE, mtime=0)[:-8] + bytes(8),
    ],
    ids=["flipped", "cut", "zeroed", "cut and compressed", "wrong checksum"],
)
async def test_a_damaged_layer_is_refused(origin, images, layer):
    images.image(images.blob(layer))
    with pytest.raises(WeightlineError, match="is not a whole tar archive"):
        await published(origin, images.url)


async def test_a_layer_needs_no_end_marker(origin, images):
    images.image(images.blob(WHOLE[:2048]))
    assert await published(origin, images.url) == {"a": b"a", "b": b"b"}


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
async def test_a_layers_last_file_needs_no_padding_but_all_its_bytes(origin, images, pack):
    whole = tar({"models/a": "../b", "b": b"bb"}, "w")
    images.image(images.blob(pack(whole[:1026])))
    assert await published(origin, images.url) == {"a": b"bb"}
    for cut in (whole[:1025], WHOLE[:1536]):
        images.image(images.blob(pack(cut)))
        with pytest.raises(WeightlineError, match="is not a whole tar archive"):
            await published(origin, images.url)


async def test_an_index_with_two_images_for_one_platform_is_refused(origin, images):
    platform = {"platform": {"os": "linux", "architecture": "amd64"}}
    entries = [images.image(images.blob(tar({"models/w": content}))) | platform for content in (b"1", b"2")]
    images.tag(INDEX, manifests=entries)
    with pytest.raises(WeightlineError, match="holds several artifacts"):
        await published(origin, images.url)
    images.tag(INDEX, manifests=[images.tag(INDEX, manifests=entries[1:])])
    assert await published(origin, images.url) == {"w": b"2"}
