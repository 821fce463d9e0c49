"""Azure's emulator as a source and as the origin."""

import json
import secrets

import pytest
from msgspec.structs import replace
from obstore.store import from_url

from tests.support.clusters.local import eventually, publish, run_replicas, sha256_of_files, weightline
from tests.support.origin.stand_in import noise, read_all, save, write_folder
from tests.support.publish.stores import azurite
from weightline.common import config
from weightline.common.config import AgentConfig, ControllerConfig, OriginAccess
from weightline.net.network import HOST_NETWORK
from weightline.origin.store import Origin
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError

MIB = 1024 * 1024


@pytest.fixture(scope="module")
def azure(tmp_path_factory):
    with azurite(tmp_path_factory.mktemp("azure")) as server, pytest.MonkeyPatch.context() as patch:
        for name, value in server.environment.items():
            patch.setenv(name, value)
        yield server


@pytest.fixture
def url(azure):
    azure.make_container(name := f"c{secrets.token_hex(6)}")
    return f"az://{name}"


async def test_a_container_is_a_source(url, origin):
    store = from_url(url, client_options={"allow_http": True})
    files = {"big é.dat": noise(20 * MIB), "sub/config.json": b"{}", "empty": b""}
    for name, content in files.items():
        await store.put_async(f"m/{name}", content)
    for marker in ("m/sub", "m/hollow"):
        await store.put_async(marker, b"", attributes={"hdi_isfolder": "true"})
    folders = []
    entries = await upload(f"{url}/m", origin.writer(), on_plan=lambda plan: folders.extend(plan.folders))
    assert (await read_all(origin.reader(), entries), folders) == (files, ["hollow"])
    with pytest.raises(WeightlineError, match="no version id"):
        await upload(f"{url}/m", origin.writer(), in_place=True)
    await store.put_async("m/packed", b"x", attributes={"Content-Encoding": "gzip"})
    with pytest.raises(WeightlineError, match="'packed' comes compressed"):
        await upload(f"{url}/m", origin.writer())


async def test_a_container_is_an_origin(url, tmp_path):
    access = OriginAccess(url=f"{url}/live")
    writer = Origin(access)
    files = {"big": noise(20 * MIB), "empty": b""} | {f"tiny/{n}": b"%d" % n for n in range(1100)}
    first = await save(writer, "m:1", write_folder(tmp_path / "1", files))
    some = first.files[:10]
    assert await read_all(Origin(access, HOST_NETWORK), some) == {
        file.path: files[file.path] for file in some
    }
    with pytest.raises(WeightlineError, match="other bytes"):
        await save(writer, "m:1", write_folder(tmp_path / "2", {"other": b"other"}))
    second = await save(writer, "m:2", write_folder(tmp_path / "3", {"big": files["big"]}))
    assert await writer.purge(replace(first, files=some), [second]) == sum(file.bytes for file in some[1:])
    assert await read_all(writer, second.files) == {"big": files["big"]}


def test_a_cluster_runs_on_a_container(url, up):
    cluster = up(machines=1)
    nodes = {"c0": ControllerConfig, "c1": ControllerConfig, "c2": ControllerConfig, "m0": AgentConfig}
    cluster.fault("kill", "origin", *nodes)
    for name, kind in nodes.items():
        path = cluster.layout.config(name)
        config.save(path, replace(config.load(path, kind), origin=OriginAccess(url=url)))
    described = json.loads(cluster.layout.cluster_file.read_text())
    cluster.layout.cluster_file.write_text(json.dumps(described | {"origin": url}))
    cluster.fault("restart", *nodes)
    eventually(lambda: '"ready"' in weightline("machines", "--json", cluster=cluster).stdout)
    source = publish(cluster, "m:1", 20_000_000, warm=0)
    run_replicas(cluster, "m:1")
    with cluster.client() as client:
        (copy,) = eventually(lambda: list(client.copies()))
        assert sha256_of_files(copy.path) == sha256_of_files(source)
        assert [each.reason for each in client.verify()] == [None]


async def test_an_archived_object_is_refused_as_such(azure, url, origin):
    await from_url(url, client_options={"allow_http": True}).put_async("m/w", noise(500))
    azure.archive(f"{url.removeprefix('az://')}/m/w")
    with pytest.raises(WeightlineError, match="'w' is in an archive tier; restore it"):
        await upload(f"{url}/m", origin.writer())
