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

from tests.support.transfer import Model, Rig, until, via
from weightline.protocol.authority import Authority
from weightline.protocol.gate import Gate
from weightline.protocol.identity import Credentials, Role
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer import pump
from weightline.transfer.stream import MAX_IN_FLIGHT_BYTES, MIN_IN_FLIGHT_BYTES, QUEUE_S, Stream, Streams

PATIENCE_S = 30.0


class Site:
    def __init__(self, folder: Path, pool: ThreadPoolExecutor, listener: socket.socket) -> None:
        self.folder, self.pool, self.listener = folder, pool, listener
        self.authority = Authority.create(folder / "authority")
        self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        self.server = Streams(self.credentials("server"), Gate())
        self.client = Streams(self.credentials("client"), Gate())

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
        accepting = self.accept()
        ends = self.client.connect(self.address, PATIENCE_S), accepting.result()
        for end in ends if plain else ():
            end.stop_encrypting()
        return ends


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    with ThreadPoolExecutor() as pool, socket.create_server(("127.0.0.1", 0)) as listener:
        yield Site(tmp_path, pool, listener)


def read(stream: Stream, size: int) -> bytearray:
    stream.read_into(memoryview(data := bytearray(size)))
    return data


@pytest.mark.parametrize("plain", [False, True])
def test_bytes_survive_any_split_and_any_signal(site: Site, plain: bool) -> None:
    client, server = site.pair(plain)
    assert (client.peer.name, server.peer.name) == ("server", "client")
    data, got = Random(1).randbytes(30_000_000), []

    def in_pieces(move: Callable[[int, int], object], rng: Random) -> None:
        at = 0
        while at < len(data):
            size = min(rng.choice([0, 1, 9, 4096, 4097, 16384, 16385, 278_528, 3_000_000]), len(data) - at)
            move(at, size)
            at += size
            time.sleep(rng.choice([0, 0, 0.01]))

    ends = [
        threading.Thread(target=in_pieces, args=(lambda at, n: client.write(data[at : at + n]), Random(2))),
        threading.Thread(target=in_pieces, args=(lambda _, n: got.append(read(server, n)), Random(3))),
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
    assert b"".join(got) == data


@pytest.mark.parametrize("plain", [False, True])
def test_any_part_of_a_file_arrives_behind_its_head(site: Site, plain: bool) -> None:
    client, server = site.pair(plain)
    rng, head = Random(4), memoryview(bytearray(4))
    (site.folder / "file").write_bytes(data := rng.randbytes(20_000_000))
    with open(site.folder / "file", "rb") as file:
        for size in (0, 1, 16_384, 17_409, 131_072, 131_073, 524_289, 2 << 20, 19_000_000):
            offset, body = rng.randrange(len(data) - size), memoryview(bytearray(size))
            writing = site.pool.submit(server.write_file, b"head", file.fileno(), offset, size)
            client.read_frame(head, b"he", body)
            writing.result()
            assert (head, body) == (b"head", data[offset : offset + size])
        server.write(b"notemore")
        client.read_frame(head, b"he", body := memoryview(bytearray(4)))
        assert (head, body, read(client, 4)) == (b"note", bytes(4), b"more")
        with pytest.raises(OSError, match="No data"):
            server.write_file(b"head", file.fileno(), len(data) - 5, 6)


@pytest.mark.parametrize("plain", [False, True])
def test_bytes_that_trickle_for_longer_than_the_timeout_are_no_silence(site: Site, plain: bool) -> None:
    client, server = site.pair(plain)
    client.set_timeout(2.0)
    reading = site.pool.submit(read, client, 1_000_000)
    for _ in range(50):
        server.write(b"x")
        time.sleep(0.05)
    server.write(bytes(1_000_000 - 50))
    assert reading.result().count(b"x") == 50


def test_a_changed_source_is_not_served_by_the_old_build(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "pump.c").write_text("// Another version.")
    monkeypatch.setattr(pump, "__file__", str(tmp_path / "pump.py"))
    with pytest.raises(WeightlineError, match="make setup"):
        pump.library.__wrapped__()


def test_it_is_ordinary_tls_and_hides_the_bytes(site: Site) -> None:
    accepting = site.accept()
    with site.credentials("other").client_context().wrap_socket(site.dial()) as theirs:
        ours = accepting.result()
        assert theirs.version() == "TLSv1.3"
        theirs.sendall(b"ping")
        assert read(ours, 4) == b"ping"
        ours.write(b"secret weights")
        assert b"secret" not in socket.socket.recv(theirs, 100, socket.MSG_PEEK)
        assert theirs.recv(100) == b"secret weights"
        socket.socket.sendall(theirs, b"\x17\x03\x03\x00\x20" + bytes(32))
        with pytest.raises(ConnectionError, match="bad record mac"):
            read(ours, 4)


def test_plain_bytes_may_follow_encrypted_ones_at_once(site: Site) -> None:
    client, server = site.pair()
    server.write(b"terms")
    server.stop_encrypting()
    server.write(b"plain")
    assert read(client, 2) + read(client, 3) == b"terms"
    client.stop_encrypting()
    assert read(client, 5) == b"plain"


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
    site.server = Streams(site.foreign_credentials(), Gate())
    site.accept()
    with pytest.raises(ConnectionError, match="certificate verify failed"):
        site.client.connect(site.address, PATIENCE_S)


def test_new_connections_use_a_renewed_certificate_and_old_ones_go_on(site: Site) -> None:
    client, server = site.pair()
    site.authority.issue(site.folder / "server", Role.AGENT, "renewed")
    assert site.pair()[0].peer.name == "renewed"
    server.write(b"still")
    assert read(client, 5) == b"still"
    (site.folder / "server" / "cert.pem").write_text("torn")
    assert site.pair()[0].peer.name == "renewed"


def test_unusable_credentials_are_named(site: Site) -> None:
    credentials = site.credentials("mixed")
    shutil.copy(site.folder / "client" / "key.pem", credentials.key)
    with pytest.raises(WeightlineError, match=r"mixed: key values mismatch") as raised:
        Streams(credentials, Gate())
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
    for call in (lambda stream: read(stream, 100_000), lambda stream: stream.write(bytes(64 << 20))):
        client, server = site.pair(plain)
        server.write(bytes(50_000))
        client.set_timeout(0.1)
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
                writing = site.pool.submit(client.write, bytes(500_000))
                read(server, 500_000)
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
        site.pool.submit(sender.write, data)
        assert read(receiver, len(data)) == data
        assert window_at(1e9) > MAX_IN_FLIGHT_BYTES
