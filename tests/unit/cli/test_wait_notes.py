"""What `scale --wait` says of the replicas that it did not wait for."""

from types import SimpleNamespace

from msgspec.structs import replace

from weightline.cli.deployments import _show_change
from weightline.client import Client
from weightline.records.views import DeploymentView


def test_replicas_that_drain_after_an_autoscalers_change_are_not_blamed_on_their_machines(capsys):
    asked = DeploymentView("chat", "a:1", 3, 1, None, {}, {}, None, 0, 5.0, {}, 2, False, None, 1.0, etag="e")
    lowered = replace(asked, replicas=2, serving=2, up_to_date=2, counts={"running": 2, "stopping": 1})
    client = SimpleNamespace(get_deployment=lambda _: lowered, starts=lambda **_: ())
    client.wait_for_deployment = lambda *given, **more: Client.wait_for_deployment(client, *given, **more)
    _show_change(client, asked, wait=True, json=True)
    said = capsys.readouterr().err
    assert "silent machines" not in said or "drain" in said
