"""A join token that the operator names is hidden from servers from then on."""

from weightline.common.config import OriginAccess
from weightline.install import joining, machine
from weightline.protocol.enrolment import Admission


def test_a_named_token_file_is_hidden_also_after_a_start_that_does_not_name_it(tmp_path, monkeypatch):
    (token := tmp_path / "image.token").write_text("a token")
    (home := tmp_path / "agent").mkdir()
    origin = OriginAccess(url="https://localhost")
    admission = Admission("certificate", "authority", ("localhost:1",), ("https://localhost:2",), origin)
    monkeypatch.setattr(joining, "join", lambda *_: (admission, "127.0.0.1"))
    settings = {"name": "m0", "gpus": 1, "disk_bytes": 10**9}
    for token_file in (token, token, None):
        agent = machine.prepare(home, settings, join=["localhost"], token_file=token_file)
        assert agent.hide == (str(token),)
    assert token.exists()
