"""A running client takes new controllers, authorities and tokens from its files."""

import json
import ssl
import threading
from contextlib import ExitStack, nullcontext
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from weightline.cli import gate
from weightline.client import Client, Code, WeightlineError
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.records.teams import TOKEN_PREFIX


class Handler(BaseHTTPRequestHandler):
    """Answers with its port and the caller's token. Each connection carries one call."""

    def do_GET(self) -> None:
        token = self.headers["Authorization"].removeprefix("Bearer ")
        self.server.tokens.append(token)
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps([self.server.url, token]).encode())

    def log_message(self, *_: object) -> None:
        pass


class Files:
    def __init__(self, folder, exits) -> None:
        self.folder, self._exits = folder, exits
        self.old, self.new = Authority.create(folder / "old"), Authority.create(folder / "new")
        self.trust(self.old)

    def trust(self, *authorities: Authority) -> None:
        (self.folder / "ca.pem").write_bytes(b"".join(each.pem for each in authorities))

    def describe(self, server, token: str = "old") -> None:
        cluster = {"api": [server.url], "token": token, "ca_file": "ca.pem", "origin": server.url}
        (self.folder / "cluster.json").write_text(json.dumps(cluster))

    def controller(self, authority: Authority) -> ThreadingHTTPServer:
        server = self._exits.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        server.url, server.tokens = f"https://127.0.0.1:{server.server_port}", []
        keys = authority.issue(self.folder / str(server.server_port), Role.CONTROLLER, "c0", ["127.0.0.1"])
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(keys.certificate, keys.key)
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self._exits.callback(server.shutdown)
        return server

    def client(self) -> Client:
        return self._exits.enter_context(Client.from_file(self.folder, timeout_s=30))


@pytest.fixture
def files(tmp_path):
    with ExitStack() as exits:
        yield Files(tmp_path, exits)


def ask(client: Client) -> tuple[str, str]:
    return client.call("GET", "/", tuple[str, str])


def test_new_controllers_and_tokens_are_taken_also_at_other_sites(files):
    first, second = files.controller(files.old), files.controller(files.old)
    files.describe(first)
    client = files.client()
    elsewhere = client.at("west")
    assert ask(client) == (first.url, "old")
    files.describe(second, "new")
    assert ask(elsewhere) == ask(client) == (second.url, "new")


def test_an_added_authority_is_trusted_and_a_dropped_one_is_not(files):
    files.describe(server := files.controller(files.new))
    client = files.client()
    for trusted in [files.old], [files.old, files.new], [files.old], [files.new]:
        files.trust(*trusted)
        if files.new in trusted:
            assert ask(client) == (server.url, "old")
            continue
        with pytest.raises(WeightlineError, match="is not trusted") as refusal:
            ask(client)
        assert refusal.value.reason.code is Code.BAD_CONFIG


def test_an_open_stream_connects_again_with_the_new_settings(files):
    first, second = files.controller(files.old), files.controller(files.old)
    files.describe(first)
    with files.client().events() as stream:
        files.describe(second, "new")
        stream._connect().connection.close()
    assert (first.tokens, second.tokens) == (["old"], ["new"])


def test_a_publisher_is_made_again_for_a_new_authority(files):
    files.describe(files.controller(files.old))
    client = files.client()
    first = client._publisher
    assert client._publisher is first
    files.trust(files.old, files.new)
    assert client._publisher is not first


@pytest.mark.parametrize("name", ["cluster.json", "ca.pem"])
@pytest.mark.parametrize("left", [None, 0, 40])
def test_a_file_that_is_gone_or_half_written_changes_nothing(files, name, left):
    files.describe(server := files.controller(files.old))
    client, file = files.client(), files.folder / name
    file.unlink() if left is None else file.write_bytes(file.read_bytes()[:left])
    assert ask(client) == (server.url, "old")
    files.trust(files.old)
    files.describe(server, "new")
    assert ask(client) == (server.url, "new")


def test_it_does_not_move_to_another_cluster(files, caplog):
    files.describe(server := files.controller(files.old))
    client = files.client()
    files.trust(files.new)
    files.describe(files.controller(files.new), "new")
    assert ask(client) == ask(client) == (server.url, "old")
    assert caplog.text.count("now describes another cluster") == 1


@pytest.mark.parametrize("order", [1, -1])
def test_nor_if_the_other_clusters_files_arrive_one_after_the_other(files, order):
    files.describe(server := files.controller(files.old))
    client, other = files.client(), files.controller(files.new)
    first, second = [lambda: files.trust(files.new), lambda: files.describe(other, "new")][::order]
    first()
    with pytest.raises(WeightlineError, match="is not trusted"):
        ask(client)
    second()
    assert ask(client) == (server.url, "old")
    assert not other.tokens


def test_it_follows_a_cluster_that_changes_everything_step_by_step(files):
    files.describe(files.controller(files.old))
    client = files.client()
    files.trust(files.old, files.new)
    files.describe(second := files.controller(files.new), "new")
    assert ask(client) == (second.url, "new")
    files.trust(files.new)
    files.describe(third := files.controller(files.new), "newer")
    assert ask(client) == (third.url, "newer")


def test_the_gate_follows_its_token_and_its_authority(files, monkeypatch):
    server, made, token = files.controller(files.new), [], files.folder / "gate.token"
    token.write_text("old\n")

    class Gate:
        def __init__(self, client, *_) -> None:
            self.run = made.append(client)

    monkeypatch.setattr("weightline.kubernetes.gate.process.GateController", Gate)
    monkeypatch.setattr(gate, "run_until_stopped", lambda *_: None)
    gate.gate(settings=token, controller=[server.url], token_file=token, ca_file=files.folder / "ca.pem")
    token.write_text("new\n")
    files.trust(files.old, files.new)
    assert ask(made[0]) == (server.url, "new")


@pytest.mark.parametrize("origin", ["s3://weights", "https://origin.test"])
def test_only_the_own_origin_needs_a_role_that_gets_a_pass(tmp_path, monkeypatch, origin):
    def refuse(*_, **__):
        raise WeightlineError(Code.FORBIDDEN, "this needs the publish or the admin token")

    cluster = {"api": ["http://127.0.0.1:1"], "token": f"{TOKEN_PREFIX}reader", "origin": origin}
    (path := tmp_path / "cluster.json").write_text(json.dumps(cluster))
    monkeypatch.setattr(Client, "call", refuse)
    with pytest.raises(WeightlineError, match="publish") if "https" in origin else nullcontext():
        assert Client.from_file(path)._publisher
