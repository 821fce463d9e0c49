"""The runbooks for a healthy cluster work as they are written, and stop no server."""

import asyncio
import secrets
import shutil

import psutil
import pytest

from tests.support.clusters.local import eventually, weightline
from tests.support.manual.hosts import CONTROLLERS, MACHINES, Edits, installed
from tests.support.manual.pages import blocks
from tests.support.origin.stand_in import may_read
from weightline.client import ClusterFile
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role


@pytest.fixture(scope="module")
def shared_hosts():
    with installed() as hosts:
        yield hosts


@pytest.fixture
def hosts(shared_hosts):
    with shared_hosts.no_server_stops():
        yield shared_hosts


def rotation(old: str) -> Edits:
    new = secrets.token_hex(24)

    def replacing(before: str, after: str):
        def edit(text: str) -> str:
            assert before in text
            return text.replace(before, after)

        return edit

    return {
        "add the new token to admin": replacing(f'"{old}"', f'"{old}", "{new}"'),
        "add the new token as a line": replacing(old, f"{old}\n# rotated\n{new}"),
        "put the new token in place of the old": replacing(old, new),
        "remove the old token": replacing(f'"{old}", ', ""),
        "remove the old token's line": replacing(f"{old}\n", ""),
    }


def test_an_install_leaks_no_secret(hosts):
    nodes = hosts.nodes
    hosts.start_cold("first:v1")
    assert list(nodes.root.glob("hosts/*/var/lib/*/join.token")) == []
    tokens = [ClusterFile.load(nodes.setup).token, (nodes.setup / "join.token").read_text().strip()]
    tokens += [path.read_text().split()[-1] for path in hosts.folder("ctl1").glob("origin-*.token")]
    pids = {*hosts.servers()[1], *(process.pid for process in nodes.processes.values())}
    seen = [str((process.cmdline(), process.environ())) for process in map(psutil.Process, pids)]
    seen += [nodes.log(name) for name in nodes.processes]
    assert len(tokens) == 4 and [token for token in tokens if any(token in text for text in seen)] == []


def test_an_upgrade(hosts):
    for name in MACHINES:
        options = hosts.path(name, "/etc/weightline/agent.env")
        options.write_text(options.read_text().replace("gpu=h100", "release=2"))
    hosts.follow("upgrade.md")
    with hosts.nodes.client() as client:
        eventually(lambda: [m.labels for m in client.machines(state="ready")] == [{"release": "2"}] * 3)
    hosts.start_cold("upgraded:v1")


def test_rotating_the_admin_token(hosts, tmp_path):
    stale = shutil.copytree(hosts.nodes.setup, tmp_path / "stale")
    edits = rotation(ClusterFile.load(stale).token)
    steps = blocks("runbooks/rotate-tokens.md", "tokens.toml")
    for block in steps[:-2]:
        hosts.run(block, edits=edits)
    assert weightline("status", "--cluster", stale).returncode == 0
    for block in steps[-2:]:
        hosts.run(block, edits=edits)
    assert "unauthorized" in weightline("status", "--cluster", stale).stderr
    hosts.start_cold("rotated:v1")


def test_rotating_the_origins_read_token_and_the_certificates(hosts):
    old = (hosts.folder("ctl1") / "origin-read.token").read_text().strip()
    certificates = [hosts.folder(name) / "credentials/cert.pem" for name in MACHINES]
    before = [path.read_text() for path in certificates]
    hosts.follow("rotate-tokens.md", "read token", edits=rotation(old))
    hosts.start_cold("renewed:v1")
    assert all(path.read_text() not in before for path in certificates)


def test_rotating_the_origins_write_token(hosts):
    file = hosts.folder("ctl1") / "origin-write.token"
    old = file.read_text().strip()
    for name in CONTROLLERS:
        (hosts.folder(name) / file.name).write_text(f"# A comment is no token.\n{old}\n")
    hosts.follow("rotate-tokens.md", "write token", edits=rotation(old))
    origin = f"https://{hosts.nodes.host('origin')}:7400"
    assert not asyncio.run(may_read(origin, old, str(hosts.nodes.setup / "ca.pem")))
    hosts.start_cold("rewritten:v1")


def test_replacing_the_authorities(hosts, tmp_path):
    nodes = hosts.nodes
    stolen = Authority(shutil.copytree(hosts.folder("ctl1") / "authority", tmp_path / "stolen"))
    assert "`trust` first" in weightline("authorities", "sign", "--dir", nodes.setup).stderr
    with nodes.client() as client:
        client.make_token("thiefs", "admin")
    *updating, renewing, revoking = blocks("runbooks/replace-authorities.md")
    for step in ("trust", "sign", "drop"):
        hosts.export("STEP", step)
        for block in updating:
            hosts.run(block)
        nodes.await_ready(*MACHINES)
        hosts.start_cold(f"before-renewing:{step}")
        hosts.run(renewing)
    hosts.start_cold("renewed:all")
    hosts.run(revoking)
    with nodes.client() as client:
        assert [token.state for token in client.tokens()] == ["revoked"]

    forged = stolen.issue(tmp_path / "forged", Role.AGENT, "gpu1")
    shutil.copy(nodes.setup / "ca.pem", forged.authority)
    assert nodes.admits(hosts.folder("gpu1") / "credentials", "ctl2", 7402)
    assert not nodes.admits(forged.folder, "ctl2", 7402)
    assert not any(stolen.pem in path.read_bytes() for path in nodes.root.glob("*/**/*ca.pem"))

    hosts.follow("machines.md", "Add a machine")
    nodes.join("newcomer", join=nodes.host("ctl1"), gpus=0)
    nodes.await_ready("newcomer")
    nodes.run("drain", "newcomer", "--wait")
    nodes.run("forget", "newcomer")
    nodes.stop("newcomer")


def test_rebooting_a_machine_and_removing_it_and_enrolling_it_again(shared_hosts):
    key = shared_hosts.folder("gpu1") / "credentials/key.pem"
    before = key.read_text()
    shared_hosts.follow("machines.md", on=[1])
    assert key.read_text() != before
    assert len(shared_hosts.servers()[0]) == 3
    shared_hosts.start_cold("returned:v1")
