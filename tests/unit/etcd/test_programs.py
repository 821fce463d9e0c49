"""Where etcd is looked for, and when a replica may move to a new series of it."""

from pathlib import Path

import pytest

from weightline.etcd.gossip import Membership, ReplicaNews, ReplicaPhase
from weightline.etcd.supervisor import debian
from weightline.etcd.supervisor.programs import may_use_new_series

OLD, NEW = (3, 4), (3, 5)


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
