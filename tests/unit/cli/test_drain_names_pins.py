"""A drain says which starts it cannot end."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from weightline.cli import machines


@pytest.mark.parametrize(
    ("runtime", "default", "named"),
    [("pin", "vllm", True), (None, "pin", True), (None, "vllm", False), ("vllm", "pin", False)],
)
def test_it_names_a_replica_that_is_a_pin(monkeypatch, capsys, runtime, default, named):
    client = Mock()
    client.manage.return_value = [SimpleNamespace(name="m0", starts=1, default_runtime=default)]
    client.starts.return_value = [SimpleNamespace(id="s1", version="m:1", deployment="d", runtime=runtime)]
    monkeypatch.setattr(machines.Client, "from_file", lambda _: client)
    monkeypatch.setattr(machines, "_print", lambda *_: None)
    machines.drain("m0")
    assert ("m0 keeps the pin s1" in capsys.readouterr().err) == named
