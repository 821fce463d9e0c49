"""A lab of several sites, and the links between them. Only lower limits on times are checked."""

import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from msgspec import msgpack

from tests.support.clusters.local import eventually, publish, weightline, weightline_json
from weightline.client import Client
from weightline.common import config
from weightline.lab.blueprint import Kind
from weightline.lab.cuts.network import network_of
from weightline.net.channel import split_address
from weightline.net.pki.identity import Credentials, Role
from weightline.records.plans import Peer
from weightline.transfer.stream import Streams

MB = 1_000_000
WAN, FLOW, ROUND_TRIP_S = 2 * MB, MB, 0.2


@pytest.fixture(scope="module")
def lab(shared_up):
    rates = {"wan_bytes_per_s": WAN, "flow_bytes_per_s": FLOW, "round_trip_s": ROUND_TRIP_S}
    # Five, so that two carriers share each site's caps.
    return shared_up(sites=5, machines=1, controllers=1, **rates)


def network_in(lab, site):
    carrier = lab.layout.read_blueprint().carrier_of(site)
    return network_of(str(lab.layout.gate_file("switch")), f"{site}@{carrier}")


@contextmanager
def connection(lab, caller, callee, version=None):
    """Both ends of a connection to a port that the lab knows nothing of."""
    host, _ = split_address(lab.layout.read_blueprint().in_site(callee, Kind.AGENT)[0].addresses["peer"])
    with socket.create_server((host, 0)) as listener:
        listener.settimeout(60)
        address = network_in(lab, caller).via(f"{host}:{listener.getsockname()[1]}", version)
        with socket.create_connection(split_address(address), 60) as near, listener.accept()[0] as far:
            far.settimeout(60)
            yield near, far


def download(lab, caller, callee, size, version=None):
    data = bytes(range(250)) * (size // 250)
    with connection(lab, caller, callee, version) as (near, far), near.makefile("rb") as received:
        threading.Thread(target=lambda: (far.sendall(data), far.shutdown(socket.SHUT_WR))).start()
        assert received.read() == data


def seconds_for(lab, downloads):
    began = time.monotonic()
    with ThreadPoolExecutor(len(downloads)) as pool:
        list(pool.map(lambda each: download(lab, *each), downloads))
    return time.monotonic() - began


def crossed(lab, sender, receiver, *subjects):
    each = (c for c in lab.crossed() if (c.sender, c.receiver) == (sender, receiver))
    return sum(c.bytes for c in each if not subjects or c.subject in subjects)


def test_each_site_is_a_cluster_of_its_own_and_one_token_serves_all(lab):
    described = json.loads(lab.layout.cluster_file.read_text())
    sites = [f"s{index}" for index in range(5)]
    assert list(described["sites"]) == sites
    assert [node["site"] for node in described["nodes"]] == [*sites, *sites, None]
    for index, path in enumerate(described["sites"].values()):
        with open(path) as file:
            own = json.load(file)
        assert (own["token"], own["origin"]) == (described["token"], described["origin"])
        assert (own["api"] == described["api"]) == (index == 0)
        with Client.from_file(path) as client:
            assert [machine.name for machine in client.machines()] == [f"m{index}"]
    assert len({(lab.layout.configs / f"m{n}/credentials/ca.pem").read_bytes() for n in range(5)}) == 5


def test_a_connection_and_a_site_are_capped_and_counted(lab):
    assert seconds_for(lab, [("s0", "s1", MB, "one:1")]) > MB / FLOW
    into_one = [("s0", callee, MB, "in:1") for callee in ("s1", "s2", "s3", "s4")]
    assert seconds_for(lab, into_one) > 4 * MB / WAN
    out_of_one = [(caller, "s1", MB, "out:1") for caller in ("s0", "s2", "s4", "s4")]
    assert seconds_for(lab, out_of_one) > 0.98 * 4 * MB / WAN
    assert (crossed(lab, "s1", "s0", "one:1"), crossed(lab, "s1", "s4", "out:1")) == (MB, 2 * MB)
    assert crossed(lab, "s0", "s1", "one:1") == 0


def test_each_way_takes_half_the_round_trip(lab):
    with connection(lab, "s0", "s4") as (near, far):
        for sender, receiver in ((near, far), (far, near)):
            began = time.monotonic()
            sender.send(b".")
            assert receiver.recv(1) == b"." and time.monotonic() - began > ROUND_TRIP_S / 2


def test_traffic_inside_a_site_passes_no_carrier(lab):
    for node in lab.layout.read_blueprint().in_site("s2", Kind.AGENT, Kind.CONTROLLER):
        assert [network_in(lab, "s2").via(each) for each in node.addresses.values()] == [
            *node.addresses.values()
        ]


async def test_messages_and_chunks_to_another_site_cross_its_link(lab):
    blueprint, network = lab.layout.read_blueprint(), network_in(lab, "s3")
    [controller], [agent] = (blueprint.in_site("s2", role) for role in (Kind.CONTROLLER, Kind.AGENT))
    credentials = Credentials(config.load(lab.layout.config(agent.name), config.AgentConfig).credentials)
    began, address = time.monotonic(), controller.addresses["nodes"]
    channel = await network.dial(
        address, credentials.client_context(), msgpack.Decoder(), Role.CONTROLLER, 30
    )
    channel.close()
    assert time.monotonic() - began > 2 * ROUND_TRIP_S
    Streams(credentials, network).connect(
        Peer(name=agent.name, address=agent.addresses["peer"], rack=agent.rack), 30, version="v:1"
    ).close()
    assert crossed(lab, "s2", "s3", None) and crossed(lab, "s2", "s3", "v:1")


@pytest.mark.parametrize(
    ("action", "held"), [("cut", {"in", "out"}), ("cut-in", {"in"}), ("cut-out", {"out"})]
)
def test_a_cut_holds_what_crosses_until_it_heals(lab, action, held):
    with connection(lab, "s4", "s1") as (outside, inside):
        ways = {"in": (outside, inside), "out": (inside, outside)}
        lab.fault(action, "site:s1")
        for way, (sender, receiver) in ways.items():
            sender.send(b".")
            if way in held:
                receiver.settimeout(3 * ROUND_TRIP_S)
                with pytest.raises(TimeoutError):
                    receiver.recv(1)
                receiver.settimeout(60)
            else:
                assert receiver.recv(1) == b"."
        lab.fault("heal", "site:s1")
        assert [ways[way][1].recv(1) for way in held] == [b"."] * len(held)


def test_faults_hit_every_node_of_the_site_and_no_other(lab):
    def nodes():
        return {name: lab.processes().own(name) for name in ("c2", "m2", "c3", "m3", "origin")}

    before = nodes()
    weightline_json("fault", "pause", "site:s3", "--dir", lab.layout.root)
    assert [name for name in before if lab.processes().is_paused(name)] == ["c3", "m3"]
    lab.fault("kill", "site:s3")
    assert nodes() == before | {"c3": None, "m3": None}
    lab.fault("restart", "site:s3")
    lab.fault("power", "site:s2")
    assert [name for name, process in nodes().items() if process and process != before[name]] == [*before][:4]
    lab.up()


def test_added_machines_take_the_next_numbers_and_serve(lab):
    lab.fault("cut", "site:s4")
    assert weightline_json("up", "--add", 1, "--dir", lab.layout.root)["machines"] == 6
    weightline_json("up", "--add", 1, "--site", "s2", "--dir", lab.layout.root)
    assert lab.layout.site_gate_file("s4").read_bytes() != b"\0", "it must end no fault"
    nodes = json.loads(lab.layout.cluster_file.read_text())["nodes"]
    assert [(node["name"], node["site"]) for node in nodes[5:7]] == [("m5", "s0"), ("m6", "s2")]
    lab.down()
    lab.up(sites=5, wan_bytes_per_s=4 * MB)
    publish(lab, "added:1", warm=0)
    with lab.client() as client:
        [start] = client.start("added:1", machine="m5")
        eventually(lambda: client.get_start(start.id).state == "running")
    assert crossed(lab, "origin", "s0") > MB > crossed(lab, "origin", "s1")


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (("fault", "cut", "site:s9"), "no site 's9'; this cluster has s0, s1"),
        (("up", "--sites", "2"), "has s0, s1, s2, s3, s4 as its sites"),
        (("up", "--add", "0"), "give 1 or more"),
        (("up", "--add", "1", "--site", "moon"), "no site 'moon'"),
        (("up", "--add", "1", "--gpus", "2"), "takes only --site"),
        (("up", "--add", "9000"), "at most 5000"),
        (("up", "--site", "3"), "write --sites N"),
    ],
)
def test_a_mistake_is_named_and_changes_nothing(lab, words, cause):
    before = lab.layout.blueprint.read_bytes()
    result = weightline(*words, "--dir", lab.layout.root)
    assert result.returncode and cause in result.stderr, result.stderr
    assert lab.layout.blueprint.read_bytes() == before


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (("--wan", "10MB/s"), "add --sites"),
        (("--sites", "0"), "give 1 to 200"),
        (("--sites", "2", "--round-trip", "80"), "80ms"),
        (("--add", "2"), "holds no cluster"),
    ],
)
def test_a_mistake_makes_no_new_lab(tmp_path, words, cause):
    result = weightline("up", *words, "--dir", tmp_path / "lab")
    assert result.returncode and cause in result.stderr, result.stderr
    assert not (tmp_path / "lab").exists()


def test_machines_can_be_added_to_a_lone_cluster(up):
    cluster = up(machines=0, controllers=1)
    assert "sites" not in json.loads(cluster.layout.cluster_file.read_text())
    cluster.add(2)
    publish(cluster, "lone:1")
    with cluster.client() as client:
        starts = client.wait(client.start("lone:1", 2, gpus=8), 90)
    assert sorted((start.machine, start.state) for start in starts) == [("m0", "running"), ("m1", "running")]
