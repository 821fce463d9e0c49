"""Images and their layers are read as a container runtime reads them, or are refused."""

import gzip
import io
import tarfile

import pytest

from tests.support.publish.images import INDEX, LAYER, MANIFEST, tar
from tests.support.publish.publishing import paths, published
from weightline.records.reasons import WeightlineError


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


async def test_patterns_do_not_silently_drop_a_link_that_may_be_a_folder(origin, images):
    url = images.of({"models/a/w.bin": b"w", "models/b": "a", "models/notes.txt": "/gone"})
    with pytest.raises(WeightlineError, match="'b' is not a file"):
        await paths(origin, url, include=["*.bin"])
    assert await paths(origin, url, include=["*.bin"], exclude=["b"]) == ["a/w.bin"]


async def test_a_folder_from_the_python_sdk_of_oras_is_unpacked(origin, images):
    packed = tar({"model/w": b"w"})
    images.tag(
        MANIFEST, layers=[images.blob(packed, f"{LAYER}+gzip", name) for name in ("model", "env.tar.gz")]
    )
    assert await published(origin, images.url) == {"model/w": b"w", "env.tar.gz": packed}


async def test_links_lead_to_other_folders_of_an_image(origin, images):
    lower = {
        "blobs/a": b"old",
        "blobs/b": b"b",
        "data": "blobs",
        "models/a": "../data/a",
        "models/b": "/blobs/b",
    }
    assert await published(origin, images.of(lower, {"blobs/a": b"new"})) == {"a": b"new", "b": b"b"}
    for upper in ({"blobs/.wh.a": b""}, {"data/a": b"through a link"}):
        with pytest.raises(WeightlineError, match="'a' is not a file"):
            await published(origin, images.of(lower, upper))


async def test_a_hard_link_to_another_folder_of_an_image_is_a_file(origin, images):
    with tarfile.open(fileobj=(layer := io.BytesIO()), mode="w") as archive:
        first, second = tarfile.TarInfo("data/w"), tarfile.TarInfo("models/w")
        first.size, second.type, second.linkname = 1, tarfile.LNKTYPE, "data/w"
        archive.addfile(first, io.BytesIO(b"w"))
        archive.addfile(second)
    images.image(images.blob(layer.getvalue()), images.blob(tar({"data/w": b"x"})))
    assert await published(origin, images.url) == {"w": b"w"}


@pytest.mark.parametrize("whiteout", ["data/.wh.a", "data/.wh..wh..opq"])
async def test_a_file_that_was_deleted_through_a_linked_folder_is_not_saved(origin, images, whiteout):
    lower = {"blobs/a": b"old", "data": "blobs", "models/a": "../blobs/a"}
    with pytest.raises(WeightlineError, match="'a' is not a file"):
        await published(origin, images.of(lower, {whiteout: b""}))


async def test_a_deletion_through_a_link_inside_the_model_is_refused(origin, images):
    lower = {"models/v1/a": b"old", "models/latest": "v1"}
    with pytest.raises(WeightlineError, match="lies under 'latest'"):
        await published(origin, images.of(lower, {"models/latest/.wh.a": b""}))


@pytest.mark.parametrize(
    "entry", ["data/w", "data/.wh.w", "data/.wh..wh..opq", "up/models/w", "up/.wh.models", "up/.wh..wh..opq"]
)
async def test_a_layer_may_not_reach_the_model_through_a_link(origin, images, entry):
    lower = {"models/w": b"old", "data": "up/models", "up": "/", "etc/x": b"x"}
    with pytest.raises(WeightlineError, match="runtimes differ"):
        await published(origin, images.of(lower, {entry: b""}))
    assert await published(origin, images.of(lower, {"up/etc/x": b""})) == {"w": b"old"}
