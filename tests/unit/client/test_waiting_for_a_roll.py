"""Waiting for a deployment that still shows a crash loop, as it does for ten minutes after the last one."""

from collections.abc import Iterator
from itertools import count
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from weightline.client import rolls
from weightline.client.calls import Client
from weightline.records.deployments import CRASH_LOOP, KEEPS_FAILING
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.views import DeploymentView

LOOP = Reason(Code.SERVER_EXITED, "its servers keep ending soon after they are ready", CRASH_LOOP)
ASKED = DeploymentView("chat", "a:1", 3, 1, None, {}, {}, None, 0, 5.0, {}, 2, False, LOOP, 100.0, etag="e")
FAILING = replace(ASKED, reason=Reason(Code.SERVER_EXITED, "its replicas keep failing", KEEPS_FAILING))


def wait(*last_failure_at: float, asked: DeploymentView = ASKED) -> DeploymentView:
    """The deployment settles once it has been seen with each of these as its latest failure."""
    views = iter([asked] * len(last_failure_at) + [replace(asked, settled=True)])
    times = iter(last_failure_at)

    def starts(**_: object) -> Iterator[SimpleNamespace]:
        yield SimpleNamespace(ended_at=next(times))

    client = SimpleNamespace(get_deployment=lambda _: next(views), starts=starts)
    return Client.wait_for_deployment(client, asked)


def test_a_crash_loop_from_before_the_change_does_not_fail_the_wait():
    assert wait(40, 40).settled


def test_a_failure_since_the_change_does():
    with pytest.raises(WeightlineError, match="keep ending"):
        wait(40, 101)


def test_a_crash_loop_since_the_last_change_but_before_the_wait_does_not():
    assert wait(150, 150).settled


def test_replicas_that_kept_failing_before_the_wait_do_not():
    assert wait(40, 40, asked=FAILING).settled


def test_replicas_that_go_on_failing_do():
    with pytest.raises(WeightlineError, match="keep failing"):
        wait(40, 101, asked=FAILING)


def test_a_release_whose_files_are_lost_fails_the_wait_unless_that_soon_passes(monkeypatch):
    lost = replace(ASKED, reason=Reason(Code.ORIGIN_CHANGED, "the origin has lost a file", "no_source"))
    monkeypatch.setattr(rolls, "time", SimpleNamespace(monotonic=count().__next__, sleep=lambda _: None))
    assert wait(40, 40, asked=lost).settled
    with pytest.raises(WeightlineError, match="lost a file"):
        wait(*[40] * 30, asked=lost)


@pytest.mark.parametrize("change", [{"machines": 2}, {"same": "rack"}, {"version": "a:2"}])
def test_a_wait_fails_if_any_part_of_its_release_is_undone(change):
    client = SimpleNamespace(get_deployment=lambda _: replace(ASKED, settled=True))
    with pytest.raises(WeightlineError, match="another release"):
        Client.wait_for_deployment(client, replace(ASKED, **change))


def test_it_does_not_wait_for_the_drains_that_an_autoscaler_keeps_beginning():
    def shown(replicas: int, serving: int, up_to_date: int) -> DeploymentView:
        fields = {"replicas": replicas, "serving": serving, "up_to_date": up_to_date}
        return replace(ASKED, reason=None, counts={"stopping": 1}, **fields)

    views = [shown(3, 3, 3), shown(2, 2, 1), shown(4, 3, 3), shown(3, 3, 3)]
    client = SimpleNamespace(get_deployment=lambda _: views.pop(0), starts=lambda **_: ())
    Client.wait_for_deployment(client, views[0])
    assert not views
