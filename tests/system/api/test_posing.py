"""A flood that gives each of its calls another User-Agent."""

from contextlib import ExitStack

from tests.support.clusters.api import Http
from weightline.controller.api.routes import Lane
from weightline.controller.api.server import MAX_IN_PROGRESS


def test_a_modest_program_with_the_same_address_and_token_passes(up):
    http = Http(up(machines=0, controllers=1))
    assert http("GET", "/v1/cluster", User_Agent="modest").status == 200
    with ExitStack() as streams:

        def status_for(program: str) -> int:
            return streams.enter_context(http.open("GET", "/v1/events", User_Agent=program)).status

        flood = [status_for(f"flood {number}") for number in range(MAX_IN_PROGRESS[Lane.STREAM] + 1)]
        assert (flood[-1], status_for("modest")) == (429, 200)
