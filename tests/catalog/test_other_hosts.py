"""Running etcd on hosts that differ from the usual one."""

import os
import socket
from pathlib import Path

import pytest

from weightline.etcd.supervisor import debian, keepalive


def test_the_keepalive_is_set_on_a_python_without_pidfd_open(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delattr(os, "pidfd_open", raising=False)
    with socket.socket() as line:
        try:
            keepalive._is_set(os.getpid(), line.fileno())
        except PermissionError:
            pytest.skip("this host forbids pidfd_getfd")
        assert line.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) == keepalive.IDLE_S


def test_every_source_that_may_be_debians_is_tried(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    sources = [
        "https://company.example/apt/ bookworm main",
        "https://vendor.example/linux/debian/ bookworm stable",
        "mirror+file:/etc/apt/mirrors/debian-security.list/ bookworm-security main",
        "mirror+file:/etc/apt/mirrors/debian.list/ bookworm main",
        "mirror+file:/etc/apt/mirrors/debian.list/ bookworm-updates main",
    ]
    tried = []

    def apt(*command: str, cwd: Path | None = None) -> str:
        if "indextargets" in command:
            return "\n".join(sources)
        listed = next(word for word in command if word.startswith("-oDir::Etc::SourceList="))
        tried.append(Path(listed.partition("=")[2]).read_text().split()[2])
        raise OSError("not signed by Debian")

    monkeypatch.setattr(debian, "KEYRING", tmp_path)
    monkeypatch.setattr(debian, "_run", apt)
    with pytest.raises(OSError, match="not signed"):
        debian.unpack("etcd-server", "3.5", tmp_path)
    assert tried == ["mirror+file:/etc/apt/mirrors/debian.list/", "https://company.example/apt/"]
