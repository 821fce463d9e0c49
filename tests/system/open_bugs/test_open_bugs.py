"""Each open bug still shows on real processes. Once one is fixed, its script gives way to a plain test."""

import os
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import pytest

from tests.support.open_bugs.running import RIGHT, SHOWN, Outcome, names, run

TRIES = 5
"""Some bugs show only in most runs, so none counts as fixed until it has stayed away so often."""
CORES_A_SCRIPT = 5
"""They mostly wait, and run beside the other tests."""

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="the scripts make namespaces and mounts"),
    pytest.mark.skipif(len(os.sched_getaffinity(0)) < 16, reason="one at a time, they would take hours"),
    pytest.mark.timeout(1800),
]


class Shown(AssertionError):
    pass


def _until_shown(name: str) -> Outcome:
    for _ in range(TRIES):
        if (outcome := run(name)).status != RIGHT:
            break
    return outcome


@pytest.fixture(scope="module")
def outcomes(request: pytest.FixtureRequest) -> Iterator[dict[str, Future[Outcome]]]:
    items = (item for item in request.session.items if item.path == request.path)
    chosen = [item.callspec.params["name"] for item in items if not item.get_closest_marker("skip")]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0)) // CORES_A_SCRIPT) as pool:
        yield {name: pool.submit(_until_shown, name) for name in chosen}
        pool.shutdown(cancel_futures=True)


def _case(name: str) -> object:
    is_left_out = name.startswith("large/") and not os.environ.get("WEIGHTLINE_TEST_LARGE")
    skip = pytest.mark.skip(reason="it floods the host; set WEIGHTLINE_TEST_LARGE=1")
    return pytest.param(name, marks=[skip] * is_left_out)


@pytest.mark.xfail(raises=Shown, strict=True, reason="docs/known-issues.md lists it")
@pytest.mark.parametrize("name", [_case(name) for name in names()])
def test_the_bug_is_fixed(outcomes: dict[str, Future[Outcome]], name: str) -> None:
    outcome = outcomes[name].result()
    print(outcome.output)
    if outcome.status == SHOWN:
        raise Shown(outcome.last_line)
    if outcome.status != RIGHT:
        pytest.skip(f"the script could not set its scene: {outcome.last_line}")
