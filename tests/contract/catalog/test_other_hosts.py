"""Running etcd on hosts that differ from the usual one."""

import os
import socket
from pathlib import Path

import pytest

from weightline.etcd.gossip import Membership, ReplicaNews, ReplicaPhase
from weightline.etcd.supervisor import debian, keepalive
from weightline.etcd.supervisor.programs import may_use_new_series

OLD, NEW = (3, 4), (3, 5)


def test_the_keepalive_is_set_on_a_python_without_pidfd_open(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delattr(os, "pidfd_open", raising=False)
    with socket.socket() as line:
        try:
            keepalive._is_set(os.getpid(), line.fileno())
        except PermissionError:
            pytest.skip("this host forbids pidfd_getfd")
        assert line.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) == keepalive.IDLE_S


@pytest.mark.parametrize(
    ("written_by", "others_use", "moves"),
    [
        (OLD, [OLD] * 4, True),
        (OLD, [OLD] * 3, False),
        ((), [OLD] * 3, False),
        (OLD, [OLD, OLD, NEW], True),
        ((), [NEW] * 2, True),
        ((), [()] * 2, True),
    ],
)
def test_the_first_to_leave_the_old_series_hears_all_five(written_by, others_use, moves) -> None:
    heard = [
        ReplicaNews(ReplicaPhase.VOTING, "run", Membership(0, ()), etcd_series=NEW, etcd_used=used)
        for used in (written_by, *others_use)
    ]
    assert may_use_new_series(NEW, written_by, heard, 5) is moves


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
