import json
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.clusters.handshakes import HOSTS, handshake
from tests.support.clusters.local import weightline
from weightline.common import config
from weightline.common.config import ControllerConfig
from weightline.install.addresses import Endpoint
from weightline.install.initialise import initialise, member_at
from weightline.install.renewal import renew_controller
from weightline.install.replacement import add_replacement, update_cluster_file
from weightline.install.rotation import prepare_step
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Credentials, Role
from weightline.records.reasons import WeightlineError


@pytest.fixture
def setup(tmp_path):
    initialise(tmp_path / "setup", HOSTS, "s3://weights/live", {"region": "eu-west-1"})
    return tmp_path / "setup"


def test_a_controllers_folder_works_wherever_it_is_moved(setup, tmp_path):
    home = (setup / "c1").rename(tmp_path / "elsewhere")
    controller = config.load(home / "config.toml", ControllerConfig)
    assert [member.api for member in controller.members] == [
        "https://ctl1.example.com:7401",
        "https://10.0.0.2:9000",
        "https://[fd00::3]:7401",
    ]
    assert (controller.listen, controller.dir) == ("0.0.0.0:9001", str(home / "data"))
    described = json.loads((setup / "cluster.json").read_text())
    trust = ssl.create_default_context(cafile=setup / described["ca_file"])
    trust.verify_flags |= ssl.VERIFY_X509_STRICT
    assert handshake(trust, Credentials(controller.credentials).https_context(), "10.0.0.2")


def test_only_the_owner_can_read_anything(setup):
    assert {path.stat().st_mode & 0o077 for path in [setup, *setup.rglob("*")]} == {0}


def test_a_machine_named_like_a_controller_cannot_serve_its_api(setup, tmp_path):
    machine = Authority(setup / "authorities/nodes").issue(tmp_path / "m", Role.AGENT, "ctl1.example.com")
    trust = ssl.create_default_context(cafile=setup / "ca.pem")
    with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
        handshake(trust, machine.https_context(), "ctl1.example.com")


def test_a_machines_certificate_does_not_open_the_catalog(setup, tmp_path):
    machine = Authority(setup / "authorities/nodes").issue(tmp_path / "m", Role.AGENT, "m")
    # It trusts the server, so any refusal is the server's.
    machine.authority.write_bytes((setup / "authorities/etcd/ca.pem").read_bytes())
    client = machine.client_context()
    with pytest.raises(ssl.SSLCertVerificationError):
        handshake(client, Credentials(setup / "c0/etcd-credentials").server_context())


def test_a_live_context_serves_a_renewed_certificate_and_survives_a_broken_one(setup):
    controller = config.load(setup / "c0/config.toml", ControllerConfig)
    credentials = Credentials(controller.credentials)
    client, server = credentials.client_context(), credentials.server_context()
    before = handshake(client, server)
    renew_controller(controller)
    after = handshake(client, server)
    assert after["serialNumber"] != before["serialNumber"]
    assert after["subject"] == before["subject"]
    credentials.certificate.write_bytes((setup / "c1/credentials/cert.pem").read_bytes())
    assert handshake(client, server) == after


@pytest.mark.parametrize(
    ("controllers", "origin", "options", "said"),
    [
        (["a", "b"], "s3://w", {}, "3 or 5 times"),
        (["a", "a:7403", "b"], "s3://w", {}, "a:7403 would be used twice"),
        (["http://a"], "s3://w", {}, "https://, not http://"),
        (["a:port"], "s3://w", {}, "write HOST or HOST:PORT"),
        (["0.0.0.0"], "s3://w", {}, "that other machines reach"),
        (["localhost", "b", "c"], "s3://w", {}, "cannot reach a loopback host"),
        (["a"], "ftp://w", {}, "s3://, gs:// or az://"),
        (["a"], "/mnt/weights", {}, "s3://, gs:// or az://"),
        (["a"], "s3:/w", {}, "s3://, gs:// or az://"),
        (["a"], "s3://w", {"regoin": "x"}, "regoin is not an option"),
        (["a"], "origin.example.com", {"region": "x"}, "is for a bucket"),
        (["a"], "s3://w", {"aws_secret_access_key": "x"}, "through its environment"),
    ],
)
def test_bad_input_is_explained_and_writes_nothing(tmp_path, controllers, origin, options, said):
    with pytest.raises(WeightlineError, match=said):
        initialise(tmp_path / "setup", controllers, origin, options)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("typed", "said"), [("100G", "100Gbit/s or 100GB/s"), ("25g/s", "ambiguous"), ("10000", "add a unit")]
)
def test_a_rate_in_no_clear_unit_is_not_guessed(tmp_path, typed, said):
    result = weightline("init", "--dir", tmp_path, "--controller", "a", "--origin", "s3://w", "--link", typed)
    assert result.returncode == 2 and said in result.stderr


def test_a_sites_rate_reaches_each_controllers_configuration(tmp_path):
    options = ["--controller", "a,b,c", "--origin", "s3://w", "--site", "paris", "--wan", "10Gbit/s"]
    assert weightline("init", "--dir", tmp_path, *options).returncode == 0
    settings = [config.load(path, ControllerConfig) for path in tmp_path.glob("c?/config.toml")]
    assert [each.wan_bytes_per_s for each in settings] == [1.25e9] * 3


def test_init_never_replaces_a_clusters_keys(setup):
    before = {path: path.read_bytes() for path in setup.rglob("*") if path.is_file()}
    result = weightline("init", "--dir", setup, "--controller", "a", "--origin", "s3://w")
    assert result.returncode == 1
    assert "not an empty folder" in result.stderr
    assert before == {path: path.read_bytes() for path in setup.rglob("*") if path.is_file()}


def test_a_replacement_is_trusted_but_gets_no_old_token_and_may_not_found_a_catalog(setup, tmp_path):
    site = Endpoint("ctl9.example.com", 7401)
    members = [*config.load(setup / "c0/config.toml", ControllerConfig).members[:2], member_at("c3", site)]
    home = add_replacement(setup, members, "c3", site).rename(tmp_path / "moved")
    update_cluster_file(setup, members)
    controller = config.load(home / "config.toml", ControllerConfig)
    assert (controller.members, controller.origin.url) == (tuple(members), "s3://weights/live")
    assert json.loads((setup / "cluster.json").read_text())["api"][2] == "https://ctl9.example.com:7401"
    peer = Credentials(setup / "c0/etcd-credentials")
    assert handshake(peer.client_context(), Credentials(controller.etcd_credentials).server_context())
    assert not {"tokens.toml", "bootstrap"} & {path.name for path in home.rglob("*")}


def test_renewals_disturb_no_handshake_on_other_threads(setup):
    controller = config.load(setup / "c0/config.toml", ControllerConfig)
    credentials = Credentials(controller.credentials)
    client, server = credentials.client_context(), credentials.server_context()

    def connect(turn):
        if turn % 20 == 0:
            renew_controller(controller)
        return handshake(client, server)["serialNumber"]

    with ThreadPoolExecutor(16) as pool:
        assert len(set(pool.map(connect, range(1000)))) > 1


def test_each_step_of_replacing_the_authorities_can_be_repeated_and_none_skipped(setup):
    members = config.load(setup / "c0/config.toml", ControllerConfig).members
    with pytest.raises(WeightlineError, match="`trust` first"):
        prepare_step(setup, "drop", members)
    for step, count in (("trust", 2), ("sign", 2), ("drop", 1)):
        first, second = (
            (prepare_step(setup, step, members) / "c0/credentials/ca.pem").read_text() for _ in range(2)
        )
        assert first == second and first.count("BEGIN CERTIFICATE") == count
    assert (setup / "c0/credentials/ca.pem").read_text() not in first


@pytest.mark.parametrize(("name", "port"), [("c1", 7400), ("c1", 7397), ("origin", 7401)])
def test_a_new_controller_takes_neither_the_own_origins_address_nor_its_name(tmp_path, name, port):
    initialise(setup := tmp_path / "setup", HOSTS[:1], "store.example.com", {})
    (setup / "origin").rename(tmp_path / "moved")
    site = Endpoint("store.example.com", port)
    with pytest.raises(WeightlineError, match=r"origin (already uses|is in use)"):
        add_replacement(setup, [member_at(name, site)], name, site)
    assert not (setup / name).exists()
