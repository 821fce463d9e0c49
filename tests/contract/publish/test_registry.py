"""Publishing from a real OCI registry."""

import base64
import json
import subprocess
import urllib.request

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.support.downloads import oras_program
from tests.support.origin.stand_in import noise, write_folder
from tests.support.publish.images import INDEX, MANIFEST, described, tar
from tests.support.publish.model_files import (
    safetensors,
)
from tests.support.publish.publishing import published
from tests.support.publish.stores import registry
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError

WEIGHTS = safetensors("a", "b", size=6_000_000)


@pytest.fixture(scope="module")
def host(tmp_path_factory):
    with registry(tmp_path_factory.mktemp("registry")) as address, pytest.MonkeyPatch.context() as patch:
        patch.setenv("DOCKER_CONFIG", str(tmp_path_factory.mktemp("docker")))
        yield address


def send(method: str, url: str, body: bytes = b"", kind: str = "application/octet-stream"):
    with urllib.request.urlopen(
        urllib.request.Request(url, body, {"content-type": kind}, method=method)
    ) as reply:
        return reply.headers


def push_blob(host: str, content: bytes, kind: str, **annotations: str) -> dict:
    blob, place = described(content, kind), send("POST", f"http://{host}/v2/org/m/blobs/uploads/")["location"]
    send("PUT", f"{place}&digest={blob['digest']}", content)
    return blob | {"annotations": annotations}


def push(host: str, tag: str, kind: str = MANIFEST, **fields: object) -> dict:
    if kind == MANIFEST:
        fields["config"] = push_blob(host, b"{}", "application/vnd.oci.image.config.v1+json")
    text = json.dumps({"schemaVersion": 2, "mediaType": kind, **fields}).encode()
    send("PUT", f"http://{host}/v2/org/m/manifests/{tag}", text, kind)
    return described(text, kind)


async def test_what_oras_pushed_arrives_as_it_was(host, origin, tmp_path):
    files = {"model.safetensors": WEIGHTS, "empty": b"", "tokenizer/vocabulary": noise(2000)}
    words = ["push", "--plain-http", f"{host}/oras:v1", "model.safetensors", "empty", "tokenizer"]
    subprocess.run([oras_program(), *words], cwd=write_folder(tmp_path / "m", files), check=True)
    assert await published(origin, f"oci://{host}/oras:v1") == files
    assert await published(origin, f"oci://{host}/oras:v1/tokenizer") == {"vocabulary": noise(2000)}
    with pytest.raises(WeightlineError, match="404; check the repository and the tag"):
        await upload(f"oci://{host}/oras", origin.writer())


async def test_a_version_is_said_to_be_from_the_digest_of_its_tag(host, origin):
    layer = push_blob(host, tar({"models/w": b"w"}), "application/vnd.oci.image.layer.v1.tar+gzip")
    image = push(host, "one", layers=[layer]) | {"platform": {"os": "linux", "architecture": "amd64"}}
    index, plans = push(host, "all", INDEX, manifests=[image]), []
    await upload(f"oci://{host}/org/m:all/models", origin.writer(), on_plan=plans.append)
    assert plans[0].source == f"oci://{host}/org/m@{index['digest']}/models"
    assert await published(origin, plans[0].source) == {"w": b"w"}


async def test_an_image_gives_the_files_that_a_container_would_see(host, origin, tmp_path):
    lower = {
        "bin/sh": b"sh",
        "models/old": b"o",
        "models/gone/a": b"a",
        "models/config": b"1",
        "models/e/1": None,
    }
    upper = {"./models/.wh.old": b"", "models/gone/.wh..wh..opq": b"", "models/gone/b": b"b"}
    upper |= {"models/config": b"2", "models/m.safetensors": WEIGHTS, "models/alias": "config"}
    upper |= {"models/escape": "/etc/hostname"}
    layers = [
        push_blob(host, tar(each), "application/vnd.oci.image.layer.v1.tar+gzip") for each in (lower, upper)
    ]
    image = push(host, "amd64", layers=layers)
    platforms = [image | {"platform": {"os": "linux", "architecture": "amd64"}}]
    index, folders = push(host, "car", INDEX, manifests=platforms), []
    expected = {"config": b"2", "alias": b"2", "gone/b": b"b", "m.safetensors": WEIGHTS}
    for url in (f"oci://{host}/org/m:car", f"oci://{host}/org/m@{index['digest']}/models"):
        assert (
            await published(
                origin, url, exclude=["escape"], on_plan=lambda plan: folders.extend(plan.folders)
            )
            == expected
        )
    assert folders == ["e/1"] * 2
    with pytest.raises(WeightlineError, match="'escape' is not a file, or a link to one"):
        await upload(f"oci://{host}/org/m:car", origin.writer())
    with pytest.raises(WeightlineError, match="has no files in /data"):
        await upload(f"oci://{host}/org/m:car/data", origin.writer())


async def test_a_model_pack_is_taken_and_inspected(host, origin):
    kind, path = "application/vnd.cncf.model.weight.v1", "org.cncf.model.filepath"
    packed = push_blob(host, tar({"config": b"c"}, "w"), f"{kind}.tar", **{path: "config"})
    for tag, weights in (("whole", WEIGHTS), ("cut", WEIGHTS[:-1])):
        push(host, tag, layers=[packed, push_blob(host, weights, f"{kind}.raw", **{path: "m.safetensors"})])
    assert await published(origin, f"oci://{host}/org/m:whole") == {"config": b"c", "m.safetensors": WEIGHTS}
    with pytest.raises(WeightlineError, match=r"'m\.safetensors' is cut short"):
        await upload(f"oci://{host}/org/m:cut", origin.writer())


async def test_a_saved_login_buys_a_token_and_wrong_bytes_are_refused(origin, tmp_path, monkeypatch):
    login, served = base64.b64encode(b"user:password").decode(), [b"weights"]
    layer = described(b"weights", "raw") | {"annotations": {"org.opencontainers.image.title": "w"}}

    async def handle(request):
        given = request.headers.get("authorization")
        if (await request.post()).get("refresh_token") == "identity":
            return web.json_response({"access_token": "granted"})
        if request.path == "/token":
            return web.json_response({"token": "granted" if given == f"Basic {login}" else "anonymous"})
        if given != "Bearer granted":
            challenge = f'Bearer realm="http://{request.host}/token",service="test"'
            return web.Response(status=401, headers={"www-authenticate": challenge})
        return (
            web.Response(body=served[0])
            if "blobs" in request.path
            else web.json_response({"layers": [layer]})
        )

    monkeypatch.setenv("DOCKER_CONFIG", str(tmp_path))
    async with RawTestServer(handle) as server:
        url = f"oci://127.0.0.1:{server.port}/m:1"
        with pytest.raises(WeightlineError, match="docker login"):
            await upload(url, origin.writer())
        for saved in ({"auth": login}, {"identitytoken": "identity"}):
            (tmp_path / "config.json").write_text(json.dumps({"auths": {f"127.0.0.1:{server.port}": saved}}))
            assert await published(origin, url) == {"w": b"weights"}
        served[0] = b"WEIGHTS"
        with pytest.raises(WeightlineError, match="should have the SHA-256"):
            await upload(url, origin.writer())
