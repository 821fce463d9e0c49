"""A drain says which starts it cannot end."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from weightline.cli import machines
from weightline.records.pods import POD_RUNTIME
from weightline.records.starts import Owner


def said_by_a_drain(monkeypatch, capsys, default: str, **start: object) -> str:
    client = Mock()
    client.manage.return_value = [SimpleNamespace(name="m0", starts=1, default_runtime=default)]
    client.starts.return_value = [SimpleNamespace(id="s1", version="m:1", **start)]
    monkeypatch.setattr(machines.Client, "from_file", lambda _: client)
    monkeypatch.setattr(machines, "_print", lambda *_: None)
    machines.drain("m0")
    return capsys.readouterr().err


@pytest.mark.parametrize(
    ("runtime", "default", "named"),
    [("pin", "vllm", True), (None, "pin", True), (None, "vllm", False), ("vllm", "pin", False)],
)
def test_it_names_a_replica_that_is_a_pin(monkeypatch, capsys, runtime, default, named):
    said = said_by_a_drain(monkeypatch, capsys, default, deployment="d", runtime=runtime, owner=None)
    assert ("m0 keeps the pin s1" in said) == named


def test_it_names_a_pod_which_no_stop_can_end(monkeypatch, capsys):
    owner = Owner("shop", "chat-0", "uid")
    said = said_by_a_drain(monkeypatch, capsys, "vllm", deployment=None, runtime=POD_RUNTIME, owner=owner)
    assert "delete the Pod shop/chat-0" in said and "weightline stop" not in said
