"""A join token that the operator names is hidden from servers from then on."""

import errno
from pathlib import Path
from unittest.mock import Mock

from weightline.common.config import OriginAccess
from weightline.install import joining, machine
from weightline.protocol.enrolment import Admission

ORIGIN = OriginAccess(url="https://localhost")
ADMISSION = Admission("certificate", "authority", ("localhost:1",), ("https://localhost:2",), ORIGIN)
SETTINGS = {"name": "m0", "gpus": 1, "disk_bytes": 10**9}


def test_a_named_token_file_is_hidden_also_after_a_start_that_does_not_name_it(tmp_path, monkeypatch):
    (token := tmp_path / "image.token").write_text("a token")
    (home := tmp_path / "agent").mkdir()
    monkeypatch.setattr(joining, "join", lambda *_: (ADMISSION, "127.0.0.1"))
    for token_file in (token, token, None):
        agent = machine.prepare(home, SETTINGS, join=["localhost"], token_file=token_file)
        assert agent.hide == (str(token),)
    assert token.exists()


def test_an_enrolled_agent_deletes_nothing_that_a_read_only_disk_would_refuse(tmp_path, monkeypatch):
    (tmp_path / "join.token").write_text("a token")
    monkeypatch.setattr(joining, "join", lambda *_: (ADMISSION, "127.0.0.1"))
    enrolled = machine.prepare(tmp_path, SETTINGS, join=["localhost"])
    assert not (tmp_path / "join.token").exists()
    monkeypatch.setattr(Path, "unlink", Mock(side_effect=OSError(errno.EROFS, "Read-only file system")))
    assert machine.prepare(tmp_path, {}) == enrolled
