"""Joining, against real controllers."""

import asyncio
import os
import random
import shutil
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.clusters.local import eventually, write_model
from tests.support.clusters.real import real_cluster
from tests.support.origin.stand_in import may_read
from weightline.client import ClusterFile
from weightline.common import config
from weightline.install import joining
from weightline.lab.addresses import is_listening
from weightline.net.pki.authority import Authority, create_key, load_key
from weightline.net.pki.identity import Credentials, Role
from weightline.protocol.enrolment import new_join_token
from weightline.records.reasons import Code, WeightlineError


@pytest.fixture(scope="module")
def real():
    with real_cluster() as cluster:
        cluster.join("first")
        cluster.await_ready("first")
        yield cluster


def enrol(real, name, folder):
    urls = [f"https://{real.host(controller)}:7401" for controller in real.controllers]
    token = (real.setup / "join.token").read_text().strip()
    return joining.join(name, Credentials(folder), urls, token)[0]


def test_300_machines_enrol_at_once(real, tmp_path):
    with ThreadPoolExecutor(300) as pool:
        admissions = list(pool.map(lambda i: enrol(real, f"n{i}", tmp_path / str(i)), range(300)))
    assert len({admission.certificate for admission in admissions}) == 300


def test_a_name_belongs_to_one_key_and_asking_twice_is_harmless(real, tmp_path):
    def attempt(index):
        try:
            return enrol(real, "contested", tmp_path / str(index)) and None
        except WeightlineError as error:
            return error.reason.code

    with ThreadPoolExecutor(12) as pool:
        outcomes = list(pool.map(attempt, range(12)))
    assert (outcomes.count(None), outcomes.count(Code.NAME_IN_USE)) == (1, 11)
    assert attempt(outcomes.index(None)) is None


def test_a_second_machine_cannot_take_a_name(real):
    real.join("twin", name="first")
    assert "forget" in real.failure("twin")
    real.join("twin")
    real.await_ready("first", "twin")


def test_renewal_needs_the_enrolled_key(real, tmp_path):
    # The agent may be renewing, and so have temporary files there.
    drafts = shutil.ignore_patterns(".*")
    stranger = Credentials(shutil.copytree(real.root / "first/credentials", tmp_path / "copy", ignore=drafts))
    create_key(stranger.key)
    with pytest.raises(WeightlineError, match="not enrolled as first"):
        joining.renew("first", stranger, f"https://{real.host('c1')}:7401")


def test_wrong_tokens_are_explained_and_never_shown(real, tmp_path):
    right = (real.setup / "join.token").read_text().strip()
    admin = ClusterFile.load(real.setup).token
    foreign = new_join_token(Authority.create(tmp_path / "other").pem.decode())
    for token, said in (
        (foreign, "the token was not sent"),
        (right[:-4] + "zzzz", "wrong or was withdrawn"),
        (right.replace("-", "9-"), "wrong or was withdrawn"),
        (admin, "not a join token"),
    ):
        (tmp_path / "token").write_text(token)
        real.join("stranger", token_file=tmp_path / "token")
        assert said in real.failure("stranger")
        assert token not in real.log("stranger")
    real.join("stranger", token_file=right)
    assert "cannot read the token file" in real.failure("stranger")
    assert right not in real.log("stranger")


@pytest.mark.parametrize(
    ("flags", "said"),
    [
        ({"gpus": None, "disk": None}, "--gpus N and --disk SIZE"),
        ({"join": None}, "add --join"),
        ({"disk": "plenty"}, "write it like 4GB"),
        ({"disk": 3800}, "add a unit"),
        ({"link": "10G"}, "10Gbit/s or 10GB/s"),
        ({"rack": "row 1"}, "not a rack name"),
        ({"runtimes": "/nonexistent/runtimes.toml"}, "/nonexistent/runtimes.toml"),
    ],
)
def test_bad_flags_claim_no_name(real, flags, said):
    real.join("careless", **flags)
    assert said in real.failure("careless")
    assert not (real.root / "careless/credentials").exists()


def test_a_machine_offers_no_more_disk_than_its_file_system_has(real):
    real.join("boastful", disk="900000TB")
    real.await_ready("boastful")
    with real.client() as client:
        assert 0 < client.get_machine("boastful").disk_bytes <= shutil.disk_usage(real.root).total
    assert "lower --disk" in real.log("boastful")
    assert "lower --disk" not in real.log("first")


def test_a_machine_that_was_off_for_over_a_year_comes_back(real):
    real.join("sleeper")
    real.await_ready("sleeper")
    real.stop("sleeper")
    credentials = Credentials(real.root / "sleeper/credentials")
    key = load_key(credentials.key).public_key()
    expired = Authority(real.setup / "authorities/nodes").sign(Role.AGENT, "sleeper", key, days=-1)
    credentials.certificate.write_bytes(expired)
    real.start("agent", "sleeper", "--gpus", 5)
    with real.client() as client:
        eventually(lambda: client.get_machine("sleeper").gpus == 5)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write in another user's folder")
def test_root_does_not_renew_for_another_user(real):
    real.join("owned")
    real.await_ready("owned")
    real.stop("owned")
    os.chown(certificate := Credentials(real.root / "owned/credentials").certificate, 65534, 65534)
    real.start("agent", "owned", "--renew")
    assert "sudo -u '#65534'" in real.failure("owned")
    assert certificate.stat().st_uid == 65534


def test_a_store_with_only_a_pin_cannot_be_left(real, tmp_path):
    real.join("pinner", label="kind=pinner")
    real.await_ready("pinner")
    real.run("publish", "pinned:1", write_model(tmp_path / "model", {"w.bin": 1000}, "pinned:1"))
    real.run("start", "pinned:1", "--runtime", "pin", "--label", "kind=pinner")
    real.stop("pinner")
    real.start("agent", "pinner", "--store", tmp_path / "other")
    assert "servers still run from" in real.failure("pinner")


def test_a_forgotten_machine_is_shut_out_until_it_joins_again(real):
    real.join("leaver")
    real.await_ready("leaver")
    origin = config.load(real.root / "leaver/config.toml", config.AgentConfig).origin
    kept = Path(origin.token_file).read_text().strip()
    assert asyncio.run(may_read(origin.url, kept, origin.ca_file))
    real.run("forget", "leaver")
    eventually(lambda: not asyncio.run(may_read(origin.url, kept, origin.ca_file)))
    assert real.failure("leaver")
    assert real.processes["leaver"].returncode == os.EX_NOPERM
    with pytest.raises(WeightlineError, match="not enrolled"):
        joining.renew(
            "leaver", Credentials(real.root / "leaver/credentials"), f"https://{real.host('c2')}:7401"
        )
    with pytest.raises(WeightlineError):
        enrol(real, "leaver", real.root / "leaver/credentials")
    shutil.rmtree(real.root / "leaver/credentials")
    real.join("leaver")
    real.await_ready("leaver")
    assert asyncio.run(may_read(origin.url, Path(origin.token_file).read_text().strip(), origin.ca_file))
    assert not asyncio.run(may_read(origin.url, kept, origin.ca_file))


def test_the_fewest_flags_are_enough_and_are_remembered(real):
    port = next(p for p in random.sample(range(11_000, 14_999), 50) if not is_listening(f"127.0.0.1:{p}"))
    real.join("plain", name=None, host=None, default_runtime=None, port=port)
    real.await_ready(socket.gethostname())
    saved = (real.root / "plain/config.toml").read_text()
    assert f'peer_address = "127.0.0.1:{port}"' in saved
    real.stop("plain")
    real.start("agent", "plain", "--name", "another")
    assert f"weightline forget {socket.gethostname()}" in real.failure("plain")
    assert (real.root / "plain/config.toml").read_text() == saved


def test_a_join_token_expires_and_is_withdrawn_with_the_standing_one(real, tmp_path):
    url = f"https://{real.host('c1')}:7401"

    def join_with(token, name):
        return joining.join(name, Credentials(tmp_path / name), [url], token.strip())

    with real.client() as client:
        brief = client.join_token(valid_s=1)
    lasting = real.run("join-token", "--days", 2)
    eventually(lambda: time.time() > brief.expires_at + 1)
    with pytest.raises(WeightlineError, match=r"expired on .* `weightline join-token`"):
        join_with(brief.token, "late")
    assert join_with(lasting, "punctual")

    file = real.root / "c1/tokens.toml"
    tokens = config.load(file, config.Tokens)
    assert join_with(tokens.join[0], "standing")
    assert [name for name in ("punctual", "standing") if f"{name} joins with" in real.log("c1")] == [
        "standing"
    ]
    config.save(file, replace(tokens, join=(tokens.join[0][:-4] + "else",)))
    with pytest.raises(WeightlineError, match="withdrawn"):
        join_with(lasting, "unwanted")
    config.save(file, tokens)
