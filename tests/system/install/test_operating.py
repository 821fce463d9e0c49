"""The steps of docs/runbooks/operating.md, with servers running throughout."""

import asyncio
import json
import secrets
import shutil
from pathlib import Path

import psutil
import pytest

from tests.support.clusters.local import eventually, sha256_of_files, weightline, write_model
from tests.support.clusters.real import real_cluster
from tests.support.origin.stand_in import may_read
from weightline.client import ClusterFile
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role

MACHINES = ("gpu1", "gpu2", "gpu3")


def publish(real, version):
    source = write_model(real.root / "sources" / version, {"a.bin": 3_000_000, "b/c.txt": 10}, version)
    real.run("publish", version, source, "--gpus", 2, "--warm", 0)
    return source


def servers(real):
    """The first deployment's starts and processes."""
    with real.client() as client:
        starts = {(start.id, start.machine) for start in client.starts(deployment="demo", state="running")}
    ids = {start_id for start_id, _ in starts}
    running = psutil.process_iter(["environ"])
    return starts, {p.pid for p in running if (p.info["environ"] or {}).get("WEIGHTLINE_START_ID") in ids}


def cold_start(real, version):
    """Needs the origin, the catalog and every machine."""
    source = publish(real, version)
    starts = json.loads(real.run("start", version, "-n", len(MACHINES), "--gpus", 2, "--json"))["items"]
    assert sorted((start["machine"], start["state"]) for start in starts) == [
        (m, "running") for m in MACHINES
    ]
    assert all(sha256_of_files(start["model_dir"]) == sha256_of_files(source) for start in starts)
    real.run("stop", *(start["id"] for start in starts))
    with real.client() as client:
        eventually(lambda: all(client.get_start(start["id"]).state == "stopped" for start in starts))


def edit(path: Path, old: str, new: str):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


@pytest.fixture(scope="module")
def real():
    with real_cluster() as cluster:
        # Three GPUs each leave room for just one more two-GPU server beside these.
        for name in MACHINES:
            cluster.join(name, gpus=3)
        cluster.await_ready(*MACHINES)
        publish(cluster, "demo:v1")
        cluster.run("scale", "demo", "--version", "demo:v1", "--replicas", 3, "--gpus", 0)
        eventually(lambda: len(servers(cluster)[0]) == 3)
        yield cluster


@pytest.fixture(autouse=True)
def no_server_stops(real):
    before = servers(real)
    assert len(before[1]) >= 3
    yield
    assert servers(real) == before


def test_a_first_start_leaks_no_secret(real):
    cold_start(real, "first:v1")
    assert list(real.root.glob("gpu*/join.token")) == []
    tokens = [ClusterFile.load(real.setup).token, (real.setup / "join.token").read_text().strip()]
    tokens += [path.read_text().strip() for path in (real.root / "c0").glob("origin-*.token")]
    processes = [
        psutil.Process(pid) for pid in {*servers(real)[1], *(p.pid for p in real.processes.values())}
    ]
    seen = [str((process.cmdline(), process.environ())) for process in processes]
    seen += [real.log(name) for name in real.processes]
    assert [token for token in tokens if any(token in text for text in seen)] == []


def test_a_rolling_upgrade(real):
    for name in real.controllers:
        assert real.stop(name) == 0
        real.start("controller", name)
        real.await_voters()
    for name in MACHINES:
        assert real.stop(name) == 0
        real.start("agent", name, "--label", "release=2")
    with real.client() as client:
        eventually(lambda: [m.labels for m in client.machines(state="ready")] == [{"release": "2"}] * 3)
    cold_start(real, "upgraded:v1")


def test_a_store_with_servers_cannot_be_left(real, tmp_path):
    with real.client() as client:
        name = next(client.starts(deployment="demo", state="running")).machine
    config, store = real.root / name / "config.toml", real.root / name / "store"
    real.stop(name)
    real.start("agent", name, "--store", tmp_path / "other")
    assert f"servers still run from {store}" in real.failure(name)
    edit(config, f'"{store}"', f'"{tmp_path}/other"')
    real.start("agent", name)
    assert f"servers still run from {store}" in real.failure(name)
    real.start("agent", name, "--store", store, "--label", "store=kept")
    with real.client() as client:
        eventually(lambda: client.get_machine(name).labels == {"store": "kept"})
    cold_start(real, "kept:v1")


def test_rotating_the_admin_token(real, tmp_path):
    old, new = ClusterFile.load(real.setup).token, secrets.token_hex(24)
    stale = shutil.copytree(real.setup, tmp_path / "stale")
    files = [real.root / name / "tokens.toml" for name in (*real.controllers, "origin")]
    for file in files:
        edit(file, f'"{old}"', f'"{old}", "{new}"')
    edit(real.setup / "cluster.json", old, new)
    assert weightline("status", "--cluster", stale).returncode == 0
    for file in files:
        edit(file, f'"{old}", ', "")
    assert "unauthorized" in weightline("status", "--cluster", stale).stderr
    cold_start(real, "rotated:v1")


def test_rotating_the_origins_read_token_and_the_certificates(real):
    accepted = real.root / "origin/origin-read.token"
    old, new = accepted.read_text(), secrets.token_hex(24) + "\n"
    accepted.write_text(old + new)
    for name in real.controllers:
        (real.root / name / "origin-read.token").write_text(new)
    certificates = [real.root / name / "credentials/cert.pem" for name in MACHINES]
    before = [path.read_text() for path in certificates]
    for name in MACHINES:
        assert weightline("agent", "--dir", real.root / name, "--renew").returncode == 0
    accepted.write_text(new)
    cold_start(real, "renewed:v1")
    assert all(path.read_text() not in before for path in certificates)


def test_rotating_the_origins_write_token(real):
    old, new = (real.root / "c0/origin-write.token").read_text().strip(), secrets.token_hex(24)
    edit(real.root / "origin/tokens.toml", f'"{old}"', f'"{old}", "{new}"')
    for name in real.controllers:
        (real.root / name / "origin-write.token").write_text(f"# rotated\n{new}\n")
    edit(real.root / "origin/tokens.toml", f'"{old}", ', "")
    origin = f"https://{real.host('origin')}:7400"
    assert not asyncio.run(may_read(origin, old, str(real.setup / "ca.pem")))
    cold_start(real, "rewritten:v1")


def test_replacing_the_authorities(real, tmp_path):
    stolen = Authority(shutil.copytree(real.root / "c0/authority", tmp_path / "stolen"))
    assert "`trust` first" in weightline("authorities", "sign", "--dir", real.setup).stderr
    for step in ("trust", "sign", "drop"):
        for folder in map(
            Path, json.loads(real.run("authorities", step, "--dir", real.setup, "--json"))["folders"]
        ):
            real.stop(folder.name)
            shutil.copytree(folder, real.root / folder.name, dirs_exist_ok=True)
            real.start("origin" if folder.name == "origin" else "controller", folder.name)
            real.await_voters()
        real.await_ready(*MACHINES)
        cold_start(real, f"before-renewing:{step}")
        for name in MACHINES:
            real.command("agent", "--dir", real.root / name, "--renew")
    cold_start(real, "renewed:all")

    forged = stolen.issue(tmp_path / "forged", Role.AGENT, "gpu1")
    shutil.copy(real.setup / "ca.pem", forged.authority)
    assert real.admits(real.root / "gpu1/credentials", "c1", 7402)
    assert not real.admits(forged.folder, "c1", 7402)
    assert not any(stolen.pem in path.read_bytes() for path in real.root.glob("*/**/*ca.pem"))
    (real.setup / "join.token").write_text(real.run("join-token"))
    real.join("newcomer", gpus=0)
    real.await_ready("newcomer")
