"""etcd finds its peers' names in a hosts file of its own."""

import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.clusters.local import eventually
from weightline.etcd.supervisor import hosts_mount
from weightline.etcd.supervisor.hosts import HostsFile


def test_members_that_are_known_by_address_need_no_file(tmp_path):
    assert HostsFile(tmp_path / "hosts", ["https://10.0.0.1:1", "https://[::1]:1"]).command_prefix() == []


@pytest.mark.skipif(os.geteuid() != 0, reason="other users may have no mount namespaces")
def test_the_command_alone_sees_the_names_as_they_are_now(tmp_path, monkeypatch):
    before, real, address, running = Path("/etc/hosts").read_text(), socket.getaddrinfo, "127.0.0.7", True
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *args, **kwargs: real(address, *args, **kwargs))
    monkeypatch.setattr("weightline.net.lookup.FRESH_S", 0)
    hosts = HostsFile(tmp_path / "hosts", ["https://peer.test:7404"])
    command = [
        *hosts.command_prefix(),
        "/bin/sh",
        "-c",
        "while read _; do echo $(head -n 1 /etc/hosts); done",
    ]
    hosts.refresh_while(lambda: running)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as child:
        try:
            for address in ("127.0.0.7", "127.0.0.8"):
                line = f"{address} peer.test\n".encode()
                eventually(lambda line=line: child.stdin.write(b"\n") and child.stdout.readline() == line)
            assert Path("/etc/hosts").read_text() == before
        finally:
            running = False


def test_a_command_that_cannot_be_given_the_file_soon_leaves_a_silent_name_server(tmp_path):
    command = [sys.executable, hosts_mount.__file__, tmp_path / "missing", "/usr/bin/env"]
    shown = subprocess.run(command, env={"GODEBUG": "a=1"}, capture_output=True, text=True).stdout
    assert {"GODEBUG=a=1,netdns=cgo", "RES_OPTIONS=timeout:1 attempts:5"} <= set(shown.splitlines())
