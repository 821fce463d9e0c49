"""The stream between agents, against itself and against the standard library's TLS."""

import os
import shutil
import signal
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from random import Random

import psutil
import pytest

from tests.support.transfer.rig import Model, Rig, until, via
from weightline.net.network import HOST_NETWORK
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Credentials, Role
from weightline.records.plans import Peer
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer import native
from weightline.transfer.frames import HEADER, TAG_BYTES, Frame, Kind
from weightline.transfer.stream import (
    MAX_IN_FLIGHT_BYTES,
    MIN_IN_FLIGHT_BYTES,
    QUEUE_S,
    Stream,
    Streams,
    UnreachableError,
)

PATIENCE_S = 30.0


class Site:
    def __init__(self, folder: Path, pool: ThreadPoolExecutor, listener: socket.socket) -> None:
        self.folder, self.pool, self.listener = folder, pool, listener
        self.authority = Authority.create(folder / "authority")
        self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        self.peer = Peer("server", "r", self.address)
        self.server = Streams(self.credentials("server"), HOST_NETWORK)
        self.client = Streams(self.credentials("client"), HOST_NETWORK)

    def credentials(self, name: str, role: Role = Role.AGENT) -> Credentials:
        self.authority.issue(self.folder / name, role, name)
        return Credentials(self.folder / name)

    def foreign_credentials(self) -> Credentials:
        """Trusts this cluster, but is vouched for by another."""
        credentials = Credentials(self.folder / "foreign")
        Authority.create(self.folder / "other").issue(credentials.folder, Role.AGENT, "foreign")
        shutil.copy(self.folder / "client" / "ca.pem", credentials.authority)
        return credentials

    def accept(self, timeout_s: float = PATIENCE_S) -> Future[Stream]:
        return self.pool.submit(lambda: self.server.accept(self.listener.accept()[0], timeout_s))

    def dial(self) -> socket.socket:
        return socket.create_connection(self.listener.getsockname(), PATIENCE_S)

    def pair(self, plain: bool = False) -> tuple[Stream, Stream]:
        if plain:
            self.server, self.client = (
                Streams(self.credentials(n), HOST_NETWORK, False) for n in ("server", "client")
            )
        accepting = self.accept()
        return self.client.connect(self.peer, PATIENCE_S), accepting.result()

    def pair_with_old_agent(self) -> tuple[ssl.SSLSocket, Stream]:
        """The standard library's TLS names no protocol, just as 0.3.0."""
        accepting = self.accept()
        return self.credentials("old").client_context().wrap_socket(self.dial()), accepting.result()


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    with ThreadPoolExecutor() as pool, socket.create_server(("127.0.0.1", 0)) as listener:
        yield Site(tmp_path, pool, listener)


def read(stream: Stream) -> bytes:
    return bytes(stream.receive_one(64 << 20).body)


def write(stream: Stream, data: bytes) -> None:
    stream.send([Frame(Kind.PIECE, data)])


def tap(stream: Stream, size: int) -> bytes:
    """Takes bytes off the socket as a machine in the middle would see them."""
    stream._socket.setblocking(True)
    data = stream._socket.recv(size, socket.MSG_WAITALL)
    stream._socket.setblocking(False)
    return data


@pytest.mark.parametrize("plain", [False, True])
def test_frames_survive_any_run_and_any_signal(site: Site, plain: bool) -> None:
    client, server = site.pair(plain)
    assert (client.peer.name, server.peer.name) == ("server", "client")
    rng, got = Random(1), []
    sizes = [0, 1, 9, 4096, 16384, 16385, 278_528, 3_000_000]
    frames = []
    for kind in rng.choices(range(3), k=120):
        frames.append(Frame(kind, rng.randbytes(rng.choice(sizes)), rng.randrange(9) / 4))

    def send(rng: Random) -> None:
        at = 0
        while at < len(frames):
            client.send(frames[at : (at := at + rng.randint(1, 5))])
            time.sleep(rng.choice([0, 0, 0.01]))

    def receive(rng: Random) -> None:
        while len(got) < len(frames):
            if frame := server.receive(rng.choice([10, 20]) << 20, rng.choice([0, 0.001, 1])):
                got.append(frame._replace(body=bytes(frame.body)))

    ends = [
        threading.Thread(target=send, args=(Random(2),)),
        threading.Thread(target=receive, args=(Random(3),)),
    ]
    before = signal.signal(signal.SIGUSR1, lambda *_: None)
    for end in ends:
        end.start()
    while alive := [end.ident for end in ends if end.is_alive() and end.ident]:
        for ident in alive:
            with suppress(ProcessLookupError):
                signal.pthread_kill(ident, signal.SIGUSR1)
        time.sleep(0.001)
    signal.signal(signal.SIGUSR1, before)
    assert got == frames


def test_a_frame_over_the_bound_is_refused(site: Site) -> None:
    client, server = site.pair()
    client.send([Frame(Kind.PIECE, bytes(1000))] * 2)
    assert len(server.receive_one(1000).body) == 1000
    with pytest.raises(ConnectionError, match="1000 bytes"):
        server.receive_one(999)


def test_a_frame_that_trickles_is_seen_to_advance(site: Site) -> None:
    client, server = site.pair()
    write(server, b"weights")
    for count, byte in enumerate(tap(client, HEADER.size + 7 + TAG_BYTES), 1):
        server._socket.send(bytes([byte]))
        frames = []
        while client.received_bytes < count:
            frames += filter(None, [client.receive(7, 0.01)])
    assert [bytes(frame.body) for frame in frames] == [b"weights"]


@pytest.mark.parametrize(
    "harm", ["header", "body", "tag", "repeated", "dropped", "reflected", "other connection"]
)
def test_a_frame_that_was_tampered_with_is_refused(site: Site, harm: str) -> None:
    client, server = site.pair()
    size = HEADER.size + 7 + TAG_BYTES
    server.send([Frame(Kind.PIECE, b"weights")] * 2)
    first, second = bytearray(tap(client, size)), tap(client, size)
    assert b"weights" not in first and first[HEADER.size :] != second[HEADER.size :]
    if harm == "repeated":
        server._socket.sendall(first)
        assert read(client) == b"weights"
    elif harm == "dropped":
        first[:] = second
    elif harm == "reflected":
        client, server = server, client
    elif harm == "other connection":
        client, server = site.pair()
    else:
        first[{"header": HEADER.size - 1, "body": HEADER.size, "tag": -1}[harm]] ^= 1
    server._socket.sendall(first)
    with pytest.raises(ConnectionError, match="changed on its way"):
        read(client)


@pytest.mark.parametrize("encrypting", [(True, True), (True, False), (False, True), (False, False)])
def test_frames_travel_plain_only_if_both_ends_allow_it(site: Site, encrypting: tuple[bool, bool]) -> None:
    site.server = Streams(site.credentials("server"), HOST_NETWORK, encrypting[0])
    site.client = Streams(site.credentials("client"), HOST_NETWORK, encrypting[1])
    client, server = site.pair()
    write(server, b"secret weights")
    assert (b"secret" in tap(client, HEADER.size + 14)) == (not any(encrypting))


def test_a_changed_source_is_not_served_by_the_old_build(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "pump.c").write_text("// Another version.")
    monkeypatch.setattr(native, "__file__", str(tmp_path / "native.py"))
    with pytest.raises(WeightlineError, match="make setup"):
        native.library.__wrapped__()


def test_an_old_agent_gets_its_frames_in_ordinary_tls(site: Site) -> None:
    theirs, ours = site.pair_with_old_agent()
    with theirs:
        assert theirs.version() == "TLSv1.3"
        data = Random(5).randbytes(3_000_000)
        site.pool.submit(theirs.sendall, HEADER.pack(Kind.PIECE, len(data), 0) + data)
        assert read(ours) == data
        writing = site.pool.submit(write, ours, b"secret weights" + data)
        assert b"secret" not in socket.socket.recv(theirs, 100, socket.MSG_PEEK)
        expected = HEADER.pack(Kind.PIECE, 14 + len(data), 0) + b"secret weights" + data
        assert theirs.makefile("rb").read(len(expected)) == expected
        writing.result()
        socket.socket.sendall(theirs, b"\x17\x03\x03\x00\x20" + bytes(32))
        with pytest.raises(ConnectionError, match="bad record mac"):
            read(ours)


def test_another_machine_at_the_address_is_named(site: Site) -> None:
    site.accept()
    with pytest.raises(UnreachableError, match="server answers there instead"):
        site.client.connect(Peer("m7", "r", site.address), PATIENCE_S)


@pytest.mark.parametrize("caller", ["anonymous", "foreign", "controller"])
def test_only_this_clusters_agents_are_let_in(site: Site, caller: str) -> None:
    context = ssl.create_default_context(cafile=site.folder / "client" / "ca.pem")
    context.check_hostname = False
    if caller != "anonymous":
        theirs = site.foreign_credentials() if caller == "foreign" else site.credentials("c", Role.CONTROLLER)
        context.load_cert_chain(theirs.certificate, theirs.key)
    accepting = site.accept()
    with context.wrap_socket(site.dial()), pytest.raises(OSError, match=r"certificate|not an agent"):
        accepting.result()


def test_a_server_of_another_cluster_is_not_believed(site: Site) -> None:
    site.server = Streams(site.foreign_credentials(), HOST_NETWORK)
    site.accept()
    with pytest.raises(ConnectionError, match="certificate verify failed"):
        site.client.connect(site.peer, PATIENCE_S)


def test_new_connections_use_a_renewed_certificate_and_old_ones_go_on(site: Site) -> None:
    client, server = site.pair()
    site.authority.issue(site.folder / "server", Role.AGENT, "renewed")
    site.peer = Peer("renewed", "r", site.address)
    assert site.pair()[0].peer.name == "renewed"
    write(server, b"still")
    assert read(client) == b"still"
    (site.folder / "server" / "cert.pem").write_text("torn")
    assert site.pair()[0].peer.name == "renewed"


def test_unusable_credentials_are_named(site: Site) -> None:
    credentials = site.credentials("mixed")
    shutil.copy(site.folder / "client" / "key.pem", credentials.key)
    with pytest.raises(WeightlineError, match=r"mixed: key values mismatch") as raised:
        Streams(credentials, HOST_NETWORK)
    assert raised.value.reason.code == Code.BAD_CONFIG


def test_a_dribbled_handshake_times_out(site: Site) -> None:
    accepting = site.accept(timeout_s=0.3)
    with site.dial() as connection, suppress(OSError):
        connection.sendall(b"\x16\x03\x01\x3f\x00")
        while not accepting.done():
            connection.sendall(b"\0")
            time.sleep(0.02)
    assert isinstance(accepting.exception(), TimeoutError)


@pytest.mark.parametrize("plain", [False, True])
def test_silence_a_close_and_an_abort_each_end_a_call(site: Site, plain: bool) -> None:
    for call in (read, lambda stream: write(stream, bytes(64 << 20))):
        client, server = site.pair(plain)
        server._socket.sendall(HEADER.pack(Kind.PIECE, 100_000, 0) + bytes(10_000))
        client.timeout_s = 0.1
        with pytest.raises(TimeoutError):
            call(client)
        for by_peer in (True, False):
            client, server = site.pair(plain)
            calling = site.pool.submit(call, client)
            server.close() if by_peer else client.abort()
            assert isinstance(calling.exception(), ConnectionError)
            client.close()
            with pytest.raises(ConnectionAbortedError):
                call(client)


def test_connections_leave_no_memory_behind(site: Site) -> None:
    def converse(count: int) -> int:
        for _ in range(count):
            client, server = site.pair()
            with closing(client), closing(server):
                writing = site.pool.submit(write, client, bytes(500_000))
                read(server)
                writing.result()
        return psutil.Process().memory_info().rss

    before = converse(50)
    assert converse(300) - before < 40e6


@pytest.mark.parametrize("harm", [lambda path: os.truncate(path, 1_000_001), os.unlink])
async def test_a_plain_source_notices_a_file_that_it_cannot_send(
    rig: Rig, model: Model, harm: Callable[[Path], None]
) -> None:
    bad, good, machine = [await rig.machine(encrypt_transfers=False) for _ in range(3)]
    bad.hold(model)
    good.hold(model)
    harm(bad.path(model.digest("a.bin")))
    await machine.get(model, via(bad, good))
    await until(lambda: bad.damaged == [model.digest("a.bin")])
    assert not good.damaged


def test_a_receiver_limits_what_is_in_flight_until_its_link_proves_fast(site: Site) -> None:
    receiver, sender = site.pair()
    connection = receiver._socket

    def window_at(bytes_per_s: float) -> int:
        receiver.limit_in_flight(bytes_per_s)
        return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP)

    with closing(receiver), closing(sender):
        untouched = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP)
        assert window_at(1e9) == untouched
        assert window_at(5e6) == pytest.approx(5e6 * QUEUE_S, rel=0.5)
        assert window_at(1) == MIN_IN_FLIGHT_BYTES
        data = Random(0).randbytes(20 * MIN_IN_FLIGHT_BYTES)
        site.pool.submit(write, sender, data)
        assert read(receiver) == data
        assert window_at(1e9) > MAX_IN_FLIGHT_BYTES


def test_a_processor_that_cannot_seal_stays_in_tls(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(native.library(), "pump_can_seal", lambda: 0)
    site.client = Streams(site.credentials("client"), HOST_NETWORK)
    client, server = site.pair()
    write(server, b"secret weights")
    record = client._socket.recv(100, socket.MSG_PEEK)
    assert record.startswith(b"\x17\x03\x03") and b"secret" not in record
    assert read(client) == b"secret weights"
